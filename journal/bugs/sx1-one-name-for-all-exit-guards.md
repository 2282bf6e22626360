# SX1, SX3. First changes under the library took quadratic time

Found by a study of 44dbb9e9 under crowds. Release 0.4 had no exit guard, and did not have this bug.

## How it showed

Of 1,500 processes that made their first change at once, the slowest took 18.8 s. Worse, a queue never drained: with 200 short programs a second, one freeze
of the daemon for 2.5 s left 6 deliveries a second, for as long as programs kept arriving.

## Cause

A process creates its exit guard in a pseudo directory. The node gives each pid its own inode for that, because the kernel locks a directory during a create.
But all of those inodes had one name. So each lookup found another inode than the dentry had, invalidated the dentry, and sent all who were waiting for it back to the start of their walks.
Kernel stacks showed 538 of 968 processes in `d_alloc_parallel`.

## Fix

Each process puts a tag into the 32 digits of the name, which every daemon has always ignored. So the new library works with the daemon of 44dbb9e9. A process that
still has the old library keeps the old cost until it is restarted.

| the tag | why, or why not |
| --- | --- |
| the pid | Processes in different containers have the same pids. |
| the channel's number | A process has up to nine, and the kernel would move its one directory from name to name. Two callers have no channel at all. |
| **the pid, and when the process first used the library** | It costs no system call. A collision only repeats one lookup. |

One inode for all would have needed no new library, but one create that waits for a frozen shard would then hold up every other process.

## Test

`no_two_processes_open_their_exit_guards_under_the_same_name` in the library's tests. The cases SX1 and SX3 judge speed, so they are `timed`. One run each, on six shared cores with the dev profile:

| | 44dbb9e9 | now |
| --- | --- | --- |
| SX1: the slowest of 1,500 deliveries | 18.8 s | 0.32 s |
| SX3: deliveries a second, 10 to 15 s after the freeze | 6 | 200, with the backlog gone within 2 s |
