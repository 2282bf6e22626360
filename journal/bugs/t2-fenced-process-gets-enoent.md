# T2. A fenced process got `ENOENT` or `EEXIST` in place of `EIO`

Found by the review of 3d6dfa5, in its part on outside suites and programs.

## How it showed

A process made a file, which a takeover lost. Its `rename` of that file gave `ENOENT`, which programs take to mean that
someone else did the work, and for which `fail_stop` does not kill.

## Cause

The name was looked up first, and a fence did not stop lookups.

## Fix

That of [F1](f1-lost-lock-goes-unnoticed.md): the first call of any kind fails. A process that has had that error
can afterwards be told `ENOENT`, which is then true.

## Test

`a_process_that_looks_for_the_file_that_it_has_lost_gets_eio_and_not_enoent` in the engine's `directed/fences.rs`. The
review's case now passes.

## Cost

As for F1.

## Attack

A second review read the fix, and found nothing.
