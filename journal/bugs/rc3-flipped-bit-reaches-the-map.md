# RC3. A flipped bit on one disk was written into the map

Found by the independent test of the core and its disks at a3776512.

## How it showed

A healthy node became forgotten, a node appeared that had never existed, or every volume waited for `confirm-map`.

## Cause

A node writes back what it has kept and etcd seems to have lost. Those files had no checksum.

## Fix

The list of nodes, the watermark and each removal have a checksum. It is written as white space after the JSON, so the files stay readable after a rollback, and need no new format.

## Cost

None. What an earlier release has written stays unchecked until it is written again.

## Test

The cases RC3a to RC3c, and `no_flipped_bit_changes_a_value`.
