# M4. `fchmod` goes by the owner that the kernel last saw

## How it showed

After a `chown` on another machine, the former owner changed the mode of root's file from 0600 to 0666, through an old
descriptor in a user namespace with subordinate ids. The new owner got `EPERM`.

## Cause

The kernel checks `fchmod`, `fchown` and `futimens` against its cached owner. The primary checked again, but not for a
caller with any capability in a namespace of more than one user. And a `chown` invalidated nothing.

## Fix

The primary now knows the caller's capabilities and their reach ([E5](bug-e5-sticky-bit-between-machines.md)). A `chown`
invalidates the kernels that have the file open, as a truncation does.

One part remains. No kernel is told of a change to a directory, so the new owner of an open directory gets `EPERM` until
it calls `fstat`. The kernel refuses that call without asking the node. It is a needless error, and grants nothing.

## Test

`a_former_owner_cannot_change_an_open_directory` and `a_new_owner_can_change_an_open_file` fail at 3d6dfa5. The cases
M4a and M4b pass. `known_bug_a_new_owner_cannot_change_an_open_directory` shows what remains.

## Cost

A `chown` of a file that is open through another mount waits for that node, as a write does. The former owner's half
needs version 2, as in E5.

## Attack

Root without capabilities could still change a directory that it had ceased to own. That is mended with
[E5](bug-e5-sticky-bit-between-machines.md).
