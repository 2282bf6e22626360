# H5b, H5d, H5e. Three bugs in the path for a kernel that passes `sync` on

That path had never run, and Linux 7.4 would have switched it on by itself. A [`fuseblk` mount](../fuseblk.md) ran it first.

## How they showed

1. A write on the bare mount returned before its commit, and was lost (H5b).
2. After a loss, anybody's `sync` used up the error, which it cannot report. The next `syncfs` succeeded (H5d).
3. `sync -f FILE` succeeded over that file's lost write, once another process had been told (H5e).

## Cause

The engine stopped committing the kernel's changes first, since a later `sync` would cover them. But the manual promises that such a write is committed, and its process cannot be told at its exit.

`FUSE_SYNCFS` is the same request for both calls, and always names the top directory. The node took each for a `syncfs` of that directory.

In the first trial LI5a and LI5b failed too, and we blamed the request. The library then took only devices of major number 0 for mounts, and so never sent its own request to a `fuseblk`.

## Fix

The engine no longer knows whether the kernel passes `sync` on. A thread reads the caller's system call and descriptor from `/proc`. A `sync` only waits, and a `syncfs` is judged by its file.
A caller that cannot be inspected, as outside the node's pid namespace, waits and then gets `EACCES`. So it neither uses up an error nor misses one.

Under the library each call would have waited twice, for up to 5 s each time. So the library's `syncfs` of a file on the mount skips the kernel's, and the node answers the library's `sync` at once if the kernel has passed it on.

## Cost

A thread and two looks into `/proc` for each such call. The kernel does not say which open file was named, so a bare `syncfs` can give a needless error once, if any descriptor for its file is older than a loss.

## Test

The cases H5b to H5f. H5b failed in the first trial, and H5d to H5f fail if every request is taken for a `syncfs` of the top.
H5d's `sync` would disturb the other tests on its machine, so it runs only by hand, and H5f makes the same request by a remount. No test has run on Linux 7.4.

## Attack

An independent test tried `syncfs` and `syscall()` on both kinds of mount, with and without the library, on `O_PATH`, closed and foreign descriptors, a FIFO, a directory and a file. All gave Linux's answers.
So did 300 concurrent jobs of three users. It did not run a reload among them, or a caller outside the pid namespace.
