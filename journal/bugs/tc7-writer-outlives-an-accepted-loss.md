# TC7. After `accept-loss`, a writer went on past its lost write

Found by the independent test of the core at 447e5fa2.

## How it showed

A process appended and synced A and B. Two disks were lost, and the operator accepted the loss of B. The process then appended and synced C through the same descriptor, with no error, and the file held `AC`.

## Cause

An accepted loss ended every session. That fences the holders of locks and of uncommitted changes, but a node forgets a change once it is committed.

## Fix

The next primary adds an accepted loss to the volume's list of losses. A node that hears of it fences every descriptor that is older than its session. The primary renews no session that has such descriptors until then, so no write can come first.
The entry is an ordinary loss of all files, by node 0. A node of release 0.4 therefore understands it, and fails the next `fsync`.

## Test

The cases TC7a and TC7b, which fail on 447e5fa2.

## Cost

Descriptors that lost nothing fail too, since nobody knows which those are.

## Before `finalize`

A cluster at version 2 has no such list. The independent test of the fix also showed the bug beside a primary or a writer's node of 0.4 (UF3), whose code cannot be changed.
So `accept-loss` now refuses at version 2, and at version 3 unless every node answers and runs this release. The operator must then finish the upgrade in the middle of an outage, and `finalize --without` gets past dead nodes.
Case TC7d shows it at version 2, and TC7e and TC7f beside a node of 0.4. All three fail at 20302243.

The command of 0.4 does not refuse (TC7r), and no fix is possible for that. The command, the daemon that it asks, the next primary and the writer's node can then all be of 0.4, so none of this release's code runs.
