# Keeping the kernel's memory true

> - **Problem.** The kernel answers some calls from its cached size and pages without asking the
>   daemon. In the worst case, 199 of one machine's 200 appends were overwritten.
> - **Options.** Refuse those calls, drop pages after each read, report a huge size, tie the cache
>   to the read lease, or register callbacks ("watches") with the primary.
> - **Decision.** Callbacks: the primary invalidates each kernel's cache before a change returns.
>   All seven tests that had failed then passed. The remaining races are a stated limit of the bare
>   mount.

**Problem.** Direct I/O and zero timeouts still leave the kernel an open file's size, and any pages
that `sendfile` or a mapping has read. It answers from those without a request, so no lease can be
checked ([fuse.md](fuse.md)). The seven tests in `promises/kernel.rs` all failed before this work. In the
worst, two machines each made 200 appends with `RWF_APPEND`, and one machine was left with 1.

## Options

Only the last was built. The others were judged from the kernel's source.

1. *Refuse.* A read that fills a page can be told from others, and failed with `EINVAL`, upon which
   most programs fall back. But a call that starts at the remembered size makes no request at all,
   nor does an append ask for its offset. `FUSE_COPY_FILE_RANGE` fails likewise: the kernel cuts the
   length to its own size first.
2. *Drop each page once it is read.* That races with its reader, has no deadline, and would have a
   running program fault for ever.
3. *A huge size whenever there is no lease*, so that every read must ask. Each `stat` undoes it, and
   the offset after an append would be that huge size too. It came back later, [for outages](#out-of-touch).
4. *Hold the memory under the read lease.* A hot file has no leases, and would need 3.
5. *Watch.* The primary knows which nodes have a file open through the mount. It makes a change at
   once, tells them when it is committed, and holds the answer until they have told their kernels.
   Nothing moves, so it works on a hot file, and a file that nobody else has open costs no message.

The price of 5 is that an idle descriptor now counts like a lease: if its node dies, the file's writers
wait for a term. Watching only the files whose pages were read would avoid that, and leave every wrong
size. The library's opens are not watched, since it refreshes the kernel itself. At first they were
once a page had been read, and fsx through the library took 7.6 s in place of 3.5 (one run each, on a busy machine).

A watch is not in the stream. At first a new primary did not wait for the nodes to name theirs, and the
audit twice saw an old size just after a takeover. Waiting for every session would add a dead node's term
to each takeover. But no watch outlasts the volume lease, so after a takeover every kernel is
[blind](#out-of-touch) already. Only a handover gives the lease up early. So it notes which nodes watch
anything, and the successor holds the answers to changes until those have named their files.

## Telling the kernel

- **Raising the size.** We expected `FUSE_NOTIFY_STORE` with no bytes to do it, as in the source that we
  read. On Linux 7.3 it succeeds and does nothing. A real byte will not do: at the start of a page it
  makes the whole page valid, and a probe read our `?` back. So we announce one byte and pass a null
  pointer. The size is raised, the copy fails, and no valid page is left.
- **Lowering it.** No notification does, so the warden looks the file up, by a name only it may use.
  That would serve for growth as well, but the kernel then raises the size *before* it drops pages, and
  the zeros that pad the last page could be sent as data. We drop, wait 1 ms, and then raise. A `stat` by
  name did it in the kernel's order, and a test saw zeros in each of four runs. Now its lookup waits for us.
- **A truncation's reply** sets the size whatever the kernel has heard since, and a race with an append
  left the old size in four runs of four. If news crosses a truncation we ask for the size again. And the next
  news waits until the reply is taken in, which shows in the kernel keeping a lookup's marked answer.
- **Answers wait for it.** The kernel does not keep attributes if it has been told anything since it
  asked for them. So a `stat` or `lseek` is answered only once its kernel has taken in all earlier news.
- **From another process.** All three wait for a page's lock, and so perhaps for a read that the daemon
  has yet to answer. A daemon killed in that wait could never exit, and no successor would start. The
  warden is also who is left when the daemon freezes. At first it was threads of the supervisor, which then
  could not be killed either.

## Out of touch

A node that was cut off lost its pages in time, but `sendfile` at the old size still gave end of file. Only
a huge size makes it ask. So the warden has a deadline for each volume, which the daemon keeps putting off,
and at it *blinds* the files that are open for reading. One path serves a daemon that is cut off, frozen or
dead. A deadline half a second before the lease's end cannot tell a takeover from a partition, so this
happens in every takeover, and most of the work was to keep it from showing:

- `SEEK_END` would give the huge size, and a short page's padding would pass for data. Their replies wait
  until the file is revealed. If a daemon freezes with one in hand, the warden fails it.
- A `stat` under the last of a lease would undo it. Those replies wait from a second before the deadline.
- An append reads the size before we hear of it, and would end with a huge offset, so it gets `EIO`. We tried
  `EINTR`, which most programs retry, and the checker rightly refused it: no promise allows that error. Now
  reads, writes and fsyncs wait until the file is revealed, so that an append after one of them is safe. Sparing
  files that are open to append would have kept the wrong end of file for every log.
- Dropping pages stops at one that is being read, so a range that takes long is cut into sixteen. Our first
  version cut all slow ranges at once. On a busy machine all were slow, and it ran out of memory for threads.

In 43 s with four pauses, two partitions, a restart and a takeover, 100,000 `sendfile`s and 83,000 seeks
beside an appender gave no old end, huge size or zero (one run, on a busy machine).

### On saturated processors

The test of a page that is being read got old data from `sendfile` in four runs of five, beside 32 busy loops on four processors.
A `pread` at the same moment was right in every run: it never uses the page cache. We expected the search for the locked page to have run out of
cuts. A trace showed that it ran out of time, with up to 1.1 s against a margin of 0.5 s. There were three causes:

- The search began with 2^51 pages, so it made ten cuts before it reached a file of ordinary size. The first ranges now grow geometrically.
- A range counted as blocked after 4 ms, even if its thread was only waiting for a processor, so about half the cuts were of empty ranges.
  The thread's state in `/proc` now decides.
- The invalidator had the same priority as the programs that it races with. It now runs at nice -10.

| time to poison, beside 32 busy loops on four processors | as before | with the new search | and at nice -10 |
| --- | --- | --- | --- |
| one file with a locked page | up to 1,135 ms | 51 to 660 ms | 28 to 76 ms |
| the slowest batch of 3,000 files, in two runs | not measured | 864 ms | 104 ms |

## Files that the library opens

Watching them would put a trip to the warden in each of the library's fsyncs. But `sendfile` and `splice` use
neither pages nor size if the description has `O_DIRECT`, which on this mount changes nothing else. The
library can ask for that. A daemon cannot, or the mount would need far less watching.

## What a hot file pays

Watches halved the rate of a hot file through the mount. Everything here is from **a busy machine**,
with three nodes on 12 cores and a disk that others were using. A trace of every request showed:

- **A trip to the warden took 66 to 77 µs** at the median, mostly to wake it. Now it polls for 2 ms
  after news of another writer, if the core is polling too. In two runs each, the median for appends
  went from 76 and 75 µs to 60 and 19, and under a lock from 108 and 77 to 25 and 17.
- **Two writes that shared a commit made two trips**, one after the other. News that arrives together
  now goes as one.
- **A lock's holder on the primary's machine waited for a commit and a trip on each write**: 383 µs, twice
  in a turn, where it had been 3 to 5. On other machines the lock brings the write lease, so those writes
  never waited for watchers. Now neither do these, and the fsync or the next lock waits for them, as
  semantics.md has it. A write without a lock still waits for itself.

`RUN_SECONDS=2 MAILBOXES=2000 scripts/measure disk mount:hot mount:hot-lock=1 mount:hot-lock`, a second:

| | 300 append | one locks | 300 lock |
| --- | --- | --- | --- |
| watches switched off | 3,772; 5,228; 3,168 | 1,834; 2,034; 2,376 | 1,272; 1,570; 1,536 |
| as first built | 1,192; 3,720; 3,644 | 1,174; 1,719; 1,347 | 802; 1,047; 683 |
| now | 3,349; 3,266; 2,905 | 1,768; 2,030; 2,096 | 1,082; 1,430; 1,127 |

The rows took turns, but for the last run of "now", which came two minutes later. The lock has about
half of its loss back. **For appends these runs show no gain**: the trip is shorter, but the disk's
noise is greater than that, and a later run gave 2,193. Each commit is still followed by a round trip.

We did not:

- *Tell the watchers while the flush runs*, which would hide that round trip. But `lseek` reads the size
  in the kernel after its request is answered, so it could give one that is then lost (R5).
- *Have the core raise the size of a file that has no pages.* Any reader can lock the last page just
  before, and its request is then waiting for the core. For a blank only abuse can do that.
- *Leave every write's wait to its fsync.* We tried it. The wait only moved: the fsyncs' mean rose from
  about 20 µs to over 200, and the rate (3,186) was like that of other runs. And a write that is never
  synced would be seen late.

A file that only one mount has open causes no message, and its writes are answered as early as before.
The warden does wake if the kernel's size is in doubt at an open or after an append: 56 times in a run
of `mount:write` with 3,300 deliveries, 305 in one of `mount:append`, and never for `mount:maildir`.
Timing those rows with watches on and off showed nothing beyond the noise, which was large.

## `RWF_APPEND`

With a true size it is right unless it races. The request does not say that it is an append, but
`/proc/TID/syscall` does. That is too slow for every write, so it is read only for a file that another
writer has changed while it was open here. The primary knows that first, and sends the write back. On a file
that is not watched, every raw write is looked at. For `io_submit` we read the control blocks as well.

Reading that path showed a loss that we had not known of: when an asynchronous write past the end fails, the
kernel truncates the file to the size that it remembers. A test lost another machine's appends so. The
request is the same as `ftruncate`'s, so the callers of those are looked at too.

## Shared mappings

A dirty page goes back whole, so it would undo another machine's change to any other byte of it. The
primary refuses a write-back that overlaps a change which the node has not acknowledged, and a new
session starts with all of the file so marked. Writing dirty pages back *before* the change, as a
recall would, would save their stores, but only until the next fault, which no daemon can see.

## What is left

From `fs/fuse/file.c`, `fs/fuse/notify.c` and `mm/filemap.c`. The newer notifications, `INC_EPOCH` and
`PRUNE`, concern only names and unused inodes.

- **The offset after a racing append.** `generic_write_checks` reads the size before any request is sent,
  and the call ends by storing that plus the count. The reply has no field for an offset, and a daemon may not
  give the errors that restart a call. Moving a copy of the descriptor afterwards is a race: the caller can take
  the offset's lock again before whoever waits for it wakes. The one cure that we know is to stop the caller with
  `ptrace` on its way out. We refuse it: it collides with debuggers and signals, and a hot file would pay on each append.
- **A machine that was paused** runs its programs as soon as it runs the warden, and a cached page has no
  expiry. Only a hook in the kernel could check a clock there.
- **`RWF_APPEND` through io_uring.** Its request is byte for byte that of a plain write at the old end, and the
  worker that makes it shows no arguments. We could only refuse the plain writes with it.
- **Zeros in a last page.** `filemap_splice_read` takes the page and then reads the size, under no lock.
- **The end of a file that the library opened**, for `io_submit`, io_uring and raw `copy_file_range`, which
  compare with the size before they ask. This one could be mended, by a watch, at the cost of the main job.
- **`ESTALE` for a directory that was moved elsewhere.** The kernel must move its one name for the
  directory, and only tries for the rename lock. Dropping the old name takes a lock that the same
  `rename` may hold, and does nothing while the directory is in use. A new node id for the new place
  would work, but a process inside would keep the old one, whose `..` leads to the old parent for good.
  That is a wrong answer in place of an error that changes nothing, so the error stayed
  until [F8](bugs/f8-moved-directory-estale.md) gave a new id only to the call that would fail.
