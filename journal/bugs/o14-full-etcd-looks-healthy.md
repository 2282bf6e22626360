# O14. Everything says healthy while etcd refuses writes

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

With etcd's `NOSPACE` alarm raised, `status`, `doctor` and `emberfs_map_up` were fine. At the next crash no replica
could take over.

## Cause

A node only watched the map, and a full etcd still serves reads. No document asked for compaction, so etcd does fill in
time.

## Fix

Each node asks etcd for its alarms every ten seconds. An alarm degrades the node as a map that is down does, and
`doctor` fails with the remedy. The guide now turns on etcd's compaction.

## Test

`a_full_etcd_degrades_the_status_and_fails_the_doctor` fails at 3d6dfa5. The case O14 passes.

## Cost

Two small requests to etcd from each node every ten seconds.

## Attack

A second review read the fix, and ran nothing. If etcd refuses the status request itself, a node ignores that and `doctor` fails. Only etcd 3.4 has been tried.
