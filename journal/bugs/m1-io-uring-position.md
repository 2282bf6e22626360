# M1. io_uring reads give bytes that the file never had, and its writes overwrite each other

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

On Linux 6.18, with no fault, a read of 100 bytes from a file of five gave those five twenty times. Of two writes at the file's position, only the second remained.

## Cause

On a mount with direct I/O, that kernel does not advance the position of an asynchronous call. io_uring repeats a short read from the same place, and stores
the old position. Linux 7.3 does neither: the review's case passes there without the fix.

## Fix

Reads and writes through io_uring give `EOPNOTSUPP`. That holds on every kernel, because their requests also hide `RWF_APPEND` ([M2](m2-unknown-caller-overwrites-append.md)).

The trial patch inspected the caller of every read and write. That is slow, needs the right to trace, and misses a linked request, which can run in the middle of
any system call. Instead the daemon now answers `FUSE_POLL`. io_uring makes a call in the submitter's thread only if a probe finds the file ready, and only that probe
asks for `POLLIN` or `POLLOUT` alone. We answer it with "not ready", so io_uring hands the call to a thread of its own, whose name anyone can read.
io_uring skips the probe for a descriptor with `O_NONBLOCK`, so the callers of those are inspected.

Three cases are not recognized, and still go wrong on a kernel with the fault: a descriptor with `O_NONBLOCK` whose caller cannot be traced or whose request is linked; a caller
outside the node's pid namespace; and a mount on which a daemon of 0.2 has declined a poll, until the node is restarted. `kernel.io_uring_disabled=2` covers them.
By the kernel's source, such a request differs in no field from that of `read` or `write`. So to refuse it, we would have to refuse every read and write from outside the pid namespace, and
every one with `O_NONBLOCK` by a caller that cannot be traced. We do not.

## Test

`io_uring_is_refused_and_poll_still_finds_a_file_ready` in `promises`. The review's case gets `EOPNOTSUPP` for all six calls. Both ran only on Linux 7.3.

## Cost

io_uring cannot read or write the mount, even on a kernel without the fault. `poll` of a file now waits for the daemon. Each read or write by a thread other than the main one costs a read
of its name in `/proc`, and each with `O_NONBLOCK` an inspection.

## Attack

A second review found that `select` and `poll` still work, and confirmed their cost: beside a paused daemon, a `select` outlasts its timeout. What remains has no expected-failure test, because Linux 7.3 does not have the fault.

## Linked requests

Requiring the right to trace, refusing callers outside the pid namespace and retiring 0.2 left one case: a linked request on a descriptor with `O_NONBLOCK`. Its submitter makes it on the way out of
some other system call, which the inspection took for an unknown caller and allowed. Such a descriptor's read or write is now refused unless the thread is in a call that reads or writes a file.
The test is `a_linked_call_of_io_uring_is_refused_in_the_middle_of_another_system_call`. It costs such a call a second look into `/proc`.

If that other call is itself a read or write of a file, `/proc` shows the same before its end as after it, and the request has no field that differs. That is now a limit.
To refuse every call with `O_NONBLOCK` would stop `tar` and `grep`, which open files so.

## The kernel's stack

The review of the known issues at 1156deb3 rejected that limit, and proposed that a node refuse to start on an affected kernel unless io_uring is disabled. That would stop most servers, for a setting of the whole machine.

The registers do not show io_uring, but the waiting thread's stack in the kernel does. The daemon now reads `/proc/TID/stack`, and refuses a request whose stack has `io_read` or `io_write`. That needs only the capabilities that a node has already.
The list of harmless system calls is deleted.

We first meant to look only at requests with `O_NONBLOCK`. But a ring keeps the flags that a file had when it was registered. So if the flag is cleared afterwards, the call is made in the submitter's thread, and its request has no flag.
A test confirmed that, so every read and write is now inspected.

If the stack cannot be read, as without `CONFIG_STACKTRACE`, a request with `O_NONBLOCK` is refused unless io_uring is disabled. On such a kernel the registered file is still not recognized. We had none to try.

`a_linked_call_of_io_uring_is_refused_at_the_end_of_a_read_or_write_of_the_same_file` and `io_uring_is_refused_for_a_registered_file_that_has_lost_o_nonblock` fail without the fix. Both ran only on Linux 7.3.

The cost falls on an engine thread. On a busy machine, the median `pwrite` of 4 KiB on the bare mount took 90 and 99 µs, against 80 and 61 before, and `pread` 163 and 189 µs, against 134 and 128.
The new program was a less optimized build, so that overstates the cost. The library's calls are not affected.
