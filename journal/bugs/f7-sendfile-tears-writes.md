# F7. Under the library, `sendfile` gives parts of two writes

Found by the review of 3d6dfa5, in its part on the promises.

## How it showed

While another node overwrote 64 KiB in single writes, about 40% of the `sendfile` calls for that range gave the start of one write and the end of another.

## Cause

The library copied in reads of 32 KiB. `splice` and `copy_file_range` use the same loop.

## Fix

Each step is now up to 1 MiB, which is the longest atomic read. So a transfer is as atomic as a `read` of the same length.

## Test

`a_transfer_never_gives_parts_of_two_writes`, in `crates/cli/tests/library/lazy.rs`. The review's case passes.

## Cost

A transfer of over 32 KiB maps and unmaps a buffer. One to a socket that takes only part of it has read the rest in vain.

## Attack

A second review read the fix, and found nothing. No attack was run.

## Across a restart (M5t)

The bytes that a transfer had yet to send were in the daemon's memory. After a reload the rest was read afresh, and one call sent 131,072 bytes of one write and 913,408 of the next.
The same followed from the limits of a minute and of 256 MiB.

| option | verdict |
| --- | --- |
| Keep the bytes in shared memory. | It mends only the restart, and copies every transfer once more. Not built. |
| Have the gate name the threads that are in a transfer. | It does not know whether a call has had its first read, so a reload would fail calls that had sent nothing. Not built. |
| **Record each transfer's first offset in the runtime directory, and fail a later read that memory cannot answer.** | Chosen. The call returns a short count. |

That costs three writes of 32 bytes for each transfer on the bare mount, which was not timed. The test is case M5t.
