# An `O_CREAT` that lost a race took the kernel's size back

Found by reading, with [the like bug of `chmod`](late-reply-takes-size-back.md).

## How it showed

A process had a file open on the bare mount. A second process there opened a missing name with `O_CREAT`, just as another machine gave that name to the file and appended to it.
Until the second process had finished its `open`, `FIONREAD` in the first gave the size from before the append. It has shown only in the test below.

## Cause

The kernel takes the size from the reply to `CREATE` whatever it has heard since. It asks for the attributes again before `open` returns, so the caller itself never sees the old size.

## Fix

If a `CREATE` finds an existing file, the daemon follows its reply as it does that of a `chmod` (`fuse/src/page_cache/late_replies.rs`). The same remainder applies, if the caller gets no processor for 500 ms.
A file that the call has made is not followed. To be open here under another name, it would have to be renamed elsewhere and opened before its maker has had a processor.

## Test

`a_create_that_finds_an_open_file_does_not_take_its_size_back` in `fuse/tests/mount/caches.rs`.

## Cost

Another machine's write waits for up to 500 ms for such a caller that gets no processor.

## Attack

A review made 3,800 opens with `O_CREAT` while two other nodes kept giving that name to an open file and removing it, and one appended. None of 447,000 calls of `FIONREAD` and 2,800 of `copy_file_range` missed an append that had returned, and no call failed or took over 60 ms.
The old build passed the same run, so this shows only that the fix did no harm there.
