# L14. A thread gets the main thread's rights

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

After `syscall(SYS_setfsuid)` a thread opened a file that only root may open, and made files as root. After `SYS_setresgid` it kept the main
thread's group, and after `unshare(CLONE_FS)` and `umask(077)` it made a file of mode 644. The cases are `thread_fsuid`, `thread_group` and
`thread_umask` in `libc-can-tell.sh`.

## Cause

Linux keeps credentials for each thread, but the node reads those of the main thread. The library gave up serving paths only for libc's
`setfsuid` and `setfsgid`.

## Fix

A process with threads leaves all calls on paths to the kernel once it calls `capset`, `unshare` or `setns`, or sets ids, groups or
capabilities through `syscall()`. The kernel then judges each thread by itself.

The library cannot see a system call that is made without libc. So any thread but the main one also compares its ids, groups, capabilities,
umask and root directory with the main thread's, at least every 10 ms (R16), and uses the kernel while they differ (`client/src/threads.rs`).

## Test

The five tests of `crates/cli/tests/library/threads.rs`. The script's three cases pass.

## Cost

Such a process opens files at the mount's speed from then on. Every call on a path costs a `gettid`. Other threads read `/proc` every 10 ms, or for each such call with real descriptors.

## Attack

A thread that the C library started by itself, for a timer, changed its group through `syscall()`, and got the right group. The check for changes without libc was added after this attack.
