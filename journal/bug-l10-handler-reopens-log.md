# L10. A signal handler that reopens a log misdirects writes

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

## Test

`a_signal_handler_that_reopens_a_log_loses_and_misplaces_no_write`, in `crates/cli/tests/library/corners.rs`. The review's case passes.

## Cost

Two more system calls for each read and write on a mount, cached reads included. Only `SIGKILL` ends a process early while such a call waits for a
frozen daemon.

## Attack

In 6,000 rotations of several kinds, a second engineer saw no record lost or misplaced. But a call that needed an upgrade gave `EBADF` in 179 of 1,200 rotations, as it did before
the fix: the handler ran just after the upgrade, and opened a lazy file under the same number. An upgrade now checks the number again. A handler that runs between that check and the
system call can still cause `EBADF`, which changes nothing. The test is `a_call_that_is_upgraded_never_finds_the_placeholder…`.
