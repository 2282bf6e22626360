# L9. `dup2` under a stream loses the stream's output

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A program reopened its log with `dup2(open(...), fileno(log))`. Every later `fflush` gave `EBADF`, while `fsync` succeeded on an empty
file. The case is `dup2_under_stdio` in `libc-can-tell.sh`.

## Cause

In a process without threads, `dup2` copied the placeholder over the stream's number. The C library's streams make their system calls
directly, and the kernel refuses I/O on a placeholder. The same happened if the program closed the number, and `open` or `dup` gave it out again.

## Fix

A `dup2` onto a real descriptor upgrades its source first, and fails if the upgrade does. The library also notes the numbers that `fopen` and
`fdopen` have used, until `fclose`, and treats them like 0, 1 and 2: they are never lazy.

## Test

The three tests of `crates/cli/tests/library/streams.rs`. The script's case passes.

## Cost

One upgrade for each such `dup2`.

## Attack

`freopen`, `close` and `open`, and `F_DUPFD` onto a stream's number held. A stream of `tmpfile` was not noted, which is mended and tested. Those of `popen` and `setmntent` are still not noted, so only `dup2` is safe under them.
