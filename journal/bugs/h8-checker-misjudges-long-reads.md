# H8. `emberfs check` reports false breaches for long reads

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

With `--faults damaged-segments --write-size 200000`, two runs of three reported a torn write and a missed `fsync` that had not happened.

## Cause

A read of over 1 MiB is made in pieces, and comes back short if a later piece fails. The checker read on only where the kernel ends a piece, which is 1 MiB less the
buffer's offset in its page. The library ends one at exactly 1 MiB, and the checker took that for the end of the file.

## Fix

The checker reads on at both places. If the file really ends there, the next read gives nothing, and that end is judged as before.

## Test

`a_long_read_that_the_library_has_cut_short_is_continued`, in `testing/check/src/client.rs`.

## Cost

A false end of file at an exact multiple of 1 MiB is noticed only if the next read gives it again, as at the kernel's place.

## Attack

A second review read the change. It follows docs/semantics.md, where only a count of 0 means the end of a file. One run of the command above reported no breach.
