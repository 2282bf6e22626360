# BK7. Backups succeeded on top of a damaged pack

Found by the independent test of the known faults at 1156deb3.

## How it showed

One bit of a stored pack was flipped. Three more backups exited with 0, and the last restored 26 of 27 files.

## Cause

To make backups cheap, each read only a share of the objects that it used again, so that all were read once in 14 days. It took the others for sound.

## Fix

Every backup reads all its parent's objects, as in release 0.3. The turns are deleted, and so are the reports under `damaged/`, by which `verify` told the next backup what to read.

## Cost

Each backup downloads the volume's compressed size, at `rate_mb`, and holds its snapshot for that long. The target that a small backup reads under 1% of its volume is dropped.

## Test

`a_backup_uses_no_damaged_pack_wherever_in_a_large_volume_that_is`. It replaces four tests of the turns and the reports.

Since then [the check has become a job of its own](../quick-backups.md), at the same rate.
