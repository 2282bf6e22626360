# VL3. A watch got no `IN_DELETE_SELF` if the directory above it had gone too

Found by the independent test of the clients at 20302243.

## How it showed

Another machine ran `rm -r d`, or renamed `d` and then removed `x` in it. A watch on `d/x` got only `IN_ATTRIB`, and never ended.

## Cause

The kernel raises that event as it drops the last dentry, so the notifier walks the old path. That walk dropped the parent, but skipped the child, which the notifier itself had open. No path led to the child afterwards.

## Fix

The notifier closes the file before the walk, in a rescan too.

A program that has the file open keeps its dentry in the same way (VL3b). The notifier then looks the name up from the dentry's own parent, which it gets by `..`, or for a file from a connectable file handle.
The session lets it search that parent even if it has been removed. Moving a directory's dentry into the echo directory worked too, but would have given a process inside it a false `..`.

## Test

Cases VL3 and VL3b, which failed before their fixes.
