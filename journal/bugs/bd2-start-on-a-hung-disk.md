# BD2. After a crash beside a hung disk, calls waited for the disk

Found by [the independent tests of a3776512](../checks/independent-tests-of-a3776512.md).

## How it showed

A node's file system was frozen for 12 s, and its daemon was killed. A `stat` on its mount waited for the thaw.

## Cause

A starting daemon fails the mount's calls once they are due. But it claimed its disks before it began to do so, and hung there.

## Fix

The claim now comes after the start of the thread that fails those calls.

## Cost

The node gives `EIO` until its disk answers.

## Test

Case BD2, which was an expected failure.
