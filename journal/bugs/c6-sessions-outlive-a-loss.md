# C6. After `accept-loss`, a node gets `EIO` for good, or a lock stays held

Found by the review of 3d6dfa5, in its part on replication.

## How it showed

Two disks were lost, and the loss was accepted. A node that had stayed up failed every call on the volume. In another run, a lock that had been released was
held again, by nobody. `status` said healthy.

## Cause

The volume went back in time, and its sessions went on. The primary waited for leased writes that the node knew to be done, and the node never repeated an unlock.

## Fix

A primary refuses every session that is older than the last unclean election. Each node then opens a new one, which frees its locks and fences their
holders. The copies keep the list of such elections, so this also holds if the first primary after the loss dies at once.

An election used to count as unclean whenever a voter knew of a node that had been given up. That would have ended all sessions at a planned handover during a
rebuild. It now counts only if the votes would not be a quorum without the operator's word.

## Test

The review's case C6, and `an_election_is_unclean_only_if_it_needs_the_operator` in the replication tests.

## Cost

An election that needs `give-up` also ends the sessions, although it has normally lost nothing. Processes that held locks through that outage are fenced.

## Attack

On real nodes, lock holders on two nodes kept their locks through a `give-up` and two handovers. After an election that needed the `give-up`, the holder was fenced, both nodes
wrote again within 0.1 s, and new locks outlived three more handovers. The review's case fails without the fix.

One cost was found by reading. Release 0.2 counts more elections as unclean. If it has recorded one, the first upgraded primary ends the sessions that are older, once.
