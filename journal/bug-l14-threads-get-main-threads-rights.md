# L14. A thread gets the main thread's rights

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

The library cannot see a system call that is made without libc. A thread that changes its own effective user in that way is still noticed.
One that changes only its group, file system user or capabilities in that way, and then uses libc for paths, is not.

## Test

The four tests of `crates/cli/tests/library/threads.rs`. The script's three cases pass.

## Cost

Such a process opens files at the mount's speed from then on.
