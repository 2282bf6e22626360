# TC4. A node kept the old size of a disk that had been enlarged

Found by the independent test of the operator's tools at 447e5fa2.

## How it showed

Until a reload, `df` on the mount showed a negative use, and `status` more available than the disk's size.

## Cause

The size was read only at the start.

## Fix

It is read with the free space, at no cost. The reserves keep their sizes until the next reload.

## Test

`the_size_of_the_disk_is_measured_again`.
