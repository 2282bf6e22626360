# L10. A signal handler that reopens a log misdirects writes

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A signal handler closed a log and opened the next one under the same number, while the program wrote records to it. In 2,000 rotations over a hundred
records were lost, and the files gained thousands of records of zeros. A `dup2` in such a handler failed with `EBUSY`.

## Cause

Under the library one `write` takes several steps on the descriptor's number: it finds the file, moves the offset, and publishes the data or gives it to
the kernel. A handler could run between two steps, and the later ones then went to the new file with the old file's offset.

## Fix

Signals are blocked while the library reads or writes a file on a mount. A handler runs before or after the call, as it does with the kernel. The signals
of faults stay open, so a handler for a fault in the caller's buffer still works. A `close` now also waits for other threads' reads and writes on
that descriptor, as `dup2` did.

A call that is left to the kernel cannot have its signals blocked, since it may wait. Its handler could put a placeholder under the number, and the kernel then gave `EBADF`.
So the library counts the calls that each thread is inside, and a nested `open` or `dup` gives a real descriptor (`client/src/nesting.rs`).

## Test

`a_signal_handler_that_reopens_a_log_loses_and_misplaces_no_write`, in `crates/cli/tests/library/corners.rs`. The review's case passes.
`a_call_that_a_handler_interrupts_to_reopen_its_descriptor_goes_on_with_the_new_file` shows the `EBADF`.

## Cost

Two more system calls for each read and write on a mount, cached reads included. Only `SIGKILL` ends a process early while such a call waits for a
frozen daemon. Every hooked call changes a counter twice. A thread that has left a call by `longjmp` gets only real descriptors from then on.

## Attack

In 6,000 rotations of several kinds, a second review saw no record lost or misplaced. But a call that needed an upgrade gave `EBADF` in 179 of 1,200 rotations, as it did before
the fix: the handler ran just after the upgrade, and opened a lazy file under the same number. An upgrade now checks the number again. The test is `a_call_that_is_upgraded_never_finds_the_placeholder…`.
The counting of nested calls has not been attacked yet.

The later fix, for nested calls, was only read. Nothing was found.
