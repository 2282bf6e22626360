# LI1, LB1, LI9, LI10. Calls at a shared offset were not atomic

Found by the independent tests of the clients and of the library at 1156deb3.

## How it showed

No fault was needed.

- LI1: four threads repeated `lseek(SEEK_END)`, `write` and `fsync` on one descriptor, and overwrote 942 of 2,000 synced records. `SEEK_CUR` also showed the end of a write whose data had not been sent.
- LB1: threads that appended through one descriptor left its offset short, and a later write replaced a synced record.
- LI9: threads that listed one directory got 2,000 names from 500.
- LI10: processes that appended through an inherited descriptor left its offset short.

## Cause

The kernel holds one lock across each call that uses a file's offset. The library took the file's lock only for a write that did not append. Every other call read the offset, asked the node, and set the offset in separate steps.

Two more calls had the same mistake. `read` moved the offset by compare-and-swap, without the lock. `sendfile` and its like read at the offset and then added to it, so two threads copied the same bytes and skipped the next.

## Fix

The offset can be read or set only through an `Offset`, which holds the file's lock. A write now sets the offset after its data has been sent, so the code that gave back an unused range is gone.
No lock of ours covers other processes, so an append at a real descriptor's offset is left to the kernel.

A transfer to a regular file takes its bytes with `read`. One to a pipe or a socket can wait without limit, and so cannot hold the lock. It sets the offset to the end of what it wrote, as the kernel's `sendfile` does.

Our first version refreshed the kernel's size before each such append. That `fstat` needs the primary, so an append under a write lease failed in a cut.

We looked for a way to keep a real descriptor's appends in the library, and found none: `lseek` cannot set an offset only if that makes it greater.

## Cost

Threads that append through one descriptor take turns, and `lseek` makes two more system calls. An append through a real descriptor takes a FUSE request.
If it races with another machine's append, its offset can now be short, as on the bare mount (M12). The data is in place. None of this was measured.

## Test

`testing/system/tests/library/atomicity.rs`, and the cases LI1a, LI1b, LB1a, LB1b, LI9 and LI10.
