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

## VL3c: a file that was moved out while it was open

Only a long random test had shown this. Our first test, which made the moves and removals that its report named, passed on the old release, and so did 600 random histories of one directory and one file.
In all of those the echo of the move had dropped the file's dentry. The bug needs a move without an echo: one that a rescan stands in for, or one from a subdirectory that nobody watches.

The open file's dentry then survives the drop of the directory's name. After its close it stays in the kernel's cache, where no path leads, and keeps the directory's dentry for good.

The notifier now looks at a removed directory every half second, as it did at a removed file, for as long as the kernel has it. Each time it gives the dentry a reserved name in its last parent and drops that again, which frees the unused dentries inside.
The echo directory would have been simpler, but for the false `..`. Dropping the file's own dentry needs its name, which only the missing echo had.

The event still waits for the file's close, where a local file system raises it at once. No call moves a file's dentry without changing the file system, and the manual says so.

It still never came if the directory was open and its parent was watched too (VL3e). The parent's echo had then dropped the name already, and an older remedy for that moved the dentry into the echo directory.
A trace of the notifier showed that its later lookups there no longer moved that dentry, probably because they got a substitute. That remedy now uses the last parent too.

## Test

Cases VL3 to VL3e, which failed before their fixes.
