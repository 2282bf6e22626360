# A command exited with 0 over a lost report, or died for want of a reader

Found by an independent test.

## How it showed

With its standard output on a full disk, a command exited with 0. With nobody reading its standard error, `backup restore` died at its first note, before it had restored anything.

## Cause

Reports were written with their errors ignored, so that `| head` would be no failure. Notes were written with `eprintln!`, which panics at any error.

## Fix

`io/host/src/console.rs` writes both streams. No failure ends the work. A reader that has gone is no error. Any other failure is kept, and turns the exit code 0 into that of a failure: 3 for `status`, 2 for `fsck`, and 1 otherwise.
That includes standard error, since a lost warning can be the only word of missing files. It also covers the help, an error that NFS gives only at `close`, and a pipe that another program has made non-blocking.

The module's macros replace the standard ones in each crate that prints. Macros with new names would have needed a lint to keep the old ones out, and a change to over a hundred calls.
Restoring the default for `SIGPIPE` would have ended a restore half way, just as the panic did.

## Test

The three tests of `operating::output`.
An independent test of the fix tried a full disk and closed pipes on nine commands, and found no fault.
