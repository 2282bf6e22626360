# LI8. The linked crate missed a new umask or root

Found by the independent test of the library at 1156deb3.

## How it showed

115 of 200 files that were made just after `umask(0o077)` could be read by all. Just after `chroot`, a file outside the new root was opened.

## Cause

The node trusts its reading of a process for 10 ms, unless the library reports a change. Only the preloaded library has the hooks that do so.

## Fix

By default the library reports a change with every call on a path. The preloaded library and the restore say that they need none.

## Cost

In a program that links the crate, each call on a path has the node read `/proc`, and none is answered from the process's cache.

## Test

The cases LI8a and LI8b.
