# M3. A local user can stop deliveries on other machines

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

300 processes called `io_submit` with a control block in a mapping that could never be read. Another node's appends to any file that was open on that node then failed with `EIO`.

## Cause

To find `RWF_APPEND`, the invalidator read the caller's memory. Each such caller blocked one of its 256 threads.

## Fix

No caller's memory is read, so `io_submit` is an unknown caller, as in [M2](m2-unknown-caller-overwrites-append.md). The invalidator no longer waits for a caller to fall asleep either, which
a user could have prolonged. The daemon keeps such a call in a list, and looks again later.

## Test

`callers_whose_memory_cannot_be_read_delay_no_other_machine` in `promises`. The review's case passes, and the invalidator has four threads in it.

## Cost

An `io_submit` with `RWF_APPEND` that races with another machine's append gives `EAGAIN`. It used to succeed.

## Attack

A second review ran the original case and read the change, and found nothing.

Beside a machine that appends without a pause, a caller that tried again after each `EAGAIN` needed about five tries for each append, on a busy machine.
