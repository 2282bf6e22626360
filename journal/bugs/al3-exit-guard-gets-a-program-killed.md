# AL3. A node's stop killed an idle `fail_stop` program

The independent test of the library's fixes after 1156deb3 found it. It was a regression from the fix of [SH1](sh1-change-outlives-its-caller.md).

## How it showed

A program made a file through the library, and synced and closed it. A clean stop and start of its node killed it, although it had nothing open.

## Cause

When a mount ends, the node kills the `fail_stop` programs that have a file open on it. Each process that has made a change now keeps its exit guard open, and the search counted that file.

## Fix

The search skips exit guards, which it knows by their inode numbers. It does not skip the whole reserved volume, since the substitutes of directories are numbered there too.

## Cost

None is known.

## Test

Case AL3.
