# VL3. A watch got no `IN_DELETE_SELF` if the directory above it had gone too

Found by the independent test of the clients at 20302243.

## How it showed

Another machine ran `rm -r d`, or renamed `d` and then removed `x` in it. A watch on `d/x` got only `IN_ATTRIB`, and never ended.

## Cause

The kernel raises that event as it drops the last dentry, so the notifier walks the old path. That walk dropped the parent, but skipped the child, which the notifier itself had open. No path led to the child afterwards.

## Fix

The notifier closes the file before the walk, in a rescan too. It costs nothing.

## What remains

VL3b: a program that has the file open keeps its dentry in the same way, and the watch then gets only `IN_ATTRIB`.
The design to try reads the parent's id from a connectable file handle, and has the daemon send `FUSE_NOTIFY_INVAL_ENTRY`, which needs no path. It has not been built.

## Test

Case VL3 failed before the fix. Case VL3b is an expected failure.
