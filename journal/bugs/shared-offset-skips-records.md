# Under the library, readers that shared an offset skipped records

Found by a review of the mount and the library.

## How it showed

A review found it, with no fault. Four forked workers read small records from one inherited descriptor while their parent appended. Of 1,000 records, 630 were never read, and no call failed. Threads on a lazy descriptor skipped records too.

## Cause

Each reader moved the offset on by what it had found. Those that came second read again further on, found nothing, and moved the offset back only if nobody else had moved it. With two such readers it stayed beyond the end of the file.

## Fix

On a lazy descriptor the library moves the offset only if it is still where the read began, and otherwise reads again. A real descriptor's offset cannot be changed in that way, so the kernel now makes a plain `read` on one,
as it has made a plain `write` since [L8](l8-shared-offset-leaves-zeros.md).

## Test

`readers_that_share_an_offset_get_each_record_once` (`library`). The review's script now reads each record once.

## Cost

A plain `read` on a real descriptor goes through the mount and its gate, and does not use the cache in the process. `pread` and lazy descriptors are as fast as before. We did not measure it.

## Attack

A second review reran the script, which read each of 1,000 records once. Four threads then read growing files through one descriptor, with `read` and `readv`, while it was upgraded, inherited by a fifth reader, or replaced by `dup2`.
In 241 rounds of 300 records, with the writer on either machine and with 11 reloads, no record was skipped or repeated and no call failed.
