# A volume that was removed while the map lacked it came back, and hid confirmed files (W7)

Found by an independent review, in an attack on [the nonces](volume-number-given-twice.md#repair-an-order-names-a-nonce), which had caused it.

## How it showed

A volume's three nodes died, and etcd was restored from a snapshot that was older than the volume. The operator forgot the nodes and ran `volume remove --destroy-files`, and a file was then fsynced in the plain directory.
After a second restore, from a snapshot that had the volume, the volume was back and hid that file. `status` said that all was well.

## Cause

No node knew the volume's nonce, so the order had none. An order replaced an entry of the map only if their nonces were equal.

## Fix

A node records that it had the order while no entry of the volume was known (`is_unlisted`). It takes the path from the entry that the command then writes. Such an order marks any entry with that number and path as removed, whatever its nonce.
It is still never repeated, so it erases nothing.

**What remained.** The copies on the forgotten nodes stayed stopped when those returned, and `status` said that mail was unavailable. It also said to drain those nodes and empty their disks.
We did not try to erase them unasked, since nothing tells them from a later volume with the same number and path. Such a later volume would be marked as removed in the map, which stops it, as it does for volumes of version 1.

## Test

The case W7a fails without the fix. `an_order_for_a_volume_that_the_map_lacks…` in `map/src/removals.rs` covers the rule.

## Cost

A line of `removed.jsonl` has one more field.

## Attack

An independent review made new volumes after such an order, one of them at the same path. Both kept their files through another restore of etcd, the return of the forgotten nodes and a restart of every node.

The review found that the new advice was dangerous. `status` and the runbook gave it even if a new volume had the removed one's path. The command takes only a path, so it then erased the new volume and its confirmed files.

That advice has been withdrawn, and both now say to drain the node and empty its disk. Case W7c is the review's script, and fails without this repair.

An independent review followed the new advice on all three nodes, with a new volume at the old path. The cluster became healthy, and the new volume kept its file.

## Repair: the covered directory knows the nonce

The cause of what remained (W7b) was that only the map and the copies knew the nonce. But the command finds such a volume through the directory that it covers, and a closed directory does not change.
So a new volume's nonce is now that directory's change time, in nanoseconds. The command puts it in the entry that it writes, the nodes add it to their order, and the copies that return are erased like any others. No format changes.

The directory gives a wrong nonce for a volume of release 0.3, or once a loss has remade it. So the order still marks any nonce as removed, and erases only the one that it names.
Other copies stay, since nothing tells them from a volume of another history. `status` now calls those left over, and the node degraded.

**Test.** The case W7b, and `an_order_for_a_volume_that_the_map_lacks_is_repeated…`.
