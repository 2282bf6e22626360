# RC3. A flipped bit on one disk was written into the map

Found by the independent test of the core and its disks at a3776512.

## How it showed

A healthy node became forgotten, a node appeared that had never existed, or every volume waited for `confirm-map`.

## Cause

A node writes back what it has kept and etcd seems to have lost. Those files had no checksum.

## Fix

The list of nodes, the watermark and each removal have a checksum. It is written as white space after the JSON, so the files stay readable after a rollback, and need no new format.

A list of nodes that an earlier release has written has no checksum (RC3d). It is now used only if the map has been restored or lost since that node last checked in, which is when it is needed.
Otherwise the first listing replaces it. So it takes a flipped bit and a restore together to do harm.

## What remains

A watermark without a checksum was at first still believed (RC3e). One whose revision has risen is byte for byte what a real restore leaves, so a node that ignored it would miss such restores. A false alarm only makes volumes wait for `confirm-map`.
Release 0.5 always writes a checksum, and `migrate` adds one to an older file. So a watermark without one is now ignored. A bit that flips before the migration is still believed.
The node's first listing under this release replaces the file.

Old removals are believed too. By reading, a changed one matches no volume in use, since the number, the path and the nonce must all agree. The exception is an order for a volume that the map lacked, which may name only a number.
The copies correct such a removal (R21).

## Cost

None.

## Test

The cases RC3a to RC3e, and `no_flipped_bit_changes_a_value`.
