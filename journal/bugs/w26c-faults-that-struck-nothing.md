# W26c. Two of the simulator's faults struck nothing

## How it showed

By reading. `DamagedBlock` and `Misreads` picked an inode number from 2 to 23.

## Cause

Each epoch has had a range of inode numbers of its own for a long time, and the first begins above a million. Neither fault had a line in the coverage, so no sweep noticed.

## Fix

Both now pick among the files that have contents on the victim's disk. No seed of the suite failed for it.

## Test

`FilesDamaged` and `Misreads` are paths of the coverage, which the sweeps must each reach a hundred times.
