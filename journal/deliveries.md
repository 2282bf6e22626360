# What bounds a Maildir delivery, and Dovecot's

> - **Problem.** Maildir and Dovecot deliveries through the library ran at 24 to 41% of local ext4's
>   rate.
> - **Options.** Cheaper opens, directory fsync through the library, fewer commits for each
>   delivery, a cache of each process's last path, and waking callers from other threads.
> - **Decision.** All were kept at the time, and Dovecot's commits for each delivery fell from four
>   to two. The target of ext4's rate was still missed, which led to lazy descriptors.

**Problem.** Through the library, Maildir deliveries ran at 27 to 41% of ext4's rate, and Dovecot's at
24 to 36%. The aim is ext4's rate, and **it is still missed**: `git show 36a99df:docs/performance.md`.
Profiles and traces here are from twelve cores of **a very busy** Intel machine. They say where time goes.

## What we found

We traced each call of one Dovecot as the engine took it. A Maildir delivery was 226 calls, and over
half were the same few directories, looked up again for each of some thirty paths. It waited for four
commits. Two were for its fsyncs of files; the directory's was over by the time that it was open. The other two
were for reads of its index's log, just after appending to it, and *both were at the end of the file*.

Flat out, 29% of the core thread was waking callers of the mount. That node had too few cores for
couriers. But they would have taken only batches of three or more, and eight Dovecots seldom make those.

## What we changed

| | what it saves |
| --- | --- |
| [Blanks](blanks.md#blanks-that-can-be-read) for `O_RDWR` | four sleeps for each of eight of Dovecot's nine opens |
| Eight threads make blanks | By the count of sleeps, one could make only some 7,000 a second. |
| `fsync` of a directory through the library | a sleep, and the kernel's lock on the directory, held over a commit |
| A read at the end of a file waits as `fstat` does | two of Dovecot's four commits. It gives no byte, so R5 stands. |
| A *trail* of each process's last path | the lookups, and their waits for other processes' changes to those directories |
| Couriers take any steady stream, from one queue | the wake-ups |

A trail is dropped whenever any directory that the node leads is moved, removed or given other attributes.
That is crude, but a trail need only last for one delivery, so it works as well for a million mailboxes as for
one. Where another node is the primary there is none.

## Couriers

First each courier had a queue, and a stream called as many as its rate needed. On the idle AMD machine, with
all the other changes, in runs of 1.5 to 2 s:

| couriers for a stream | Maildir, a second | Dovecot, Maildir | mount's append on tmpfs, p50 / p99 µs |
| --- | --- | --- | --- |
| none: only for a batch, as before | 3,323; 2,344 | 546 | 672 / 1,866; 584 / 1,229 |
| one for each 30,000 a second | 2,565; 3,224 | 484 | 581 / 1,237; 636 / 1,281 |
| one for each 10,000 | 3,556; 3,685 | 734 | |

For Maildir both rules call all three, so those two rows show the noise. We had expected far more. One courier was
no better than none for Dovecot, though it had time to spare. A trace of the scheduler on the busy machine showed couriers
sharing processors with callers. So now all share one queue, and one that loses its processor holds up
nothing else. The first version was not kept.

Sending every record through the pumps gave 2,724 and 3,563 in the same rounds as the second row, which
is within that noise. It was not kept.

## What it came to

On the AMD machine, in three alternating runs, Dovecot went from 363 to 458 deliveries a second to 528 to 612 with Maildir,
and from 442 to 474 to 494 to 712 with mdbox. **Plain Maildir did not move**: 2,628 to 2,730, and then 2,510 to 2,842.
We do not know why taking the wake-ups off the core bought nothing there, and have no profile from that machine. So the
shared queue is argued for, and its gain is not shown. The later commit has other changes too.

With journals on tmpfs at 1,667/s, the p99 of write and fsync was 473, 410 and 359 µs before, and 678, 346 and 386 after. That of
a whole append was 1,093, 805 and 962, and then 1,825, 802 and 772. The host was short of processors in the first run after.

## What is left

The core thread, flat out with Maildir, after all but the shared queue:

| | |
| --- | --- |
| the engine, for some 28 calls | 28% |
| reading some 18 requests from the kernel, and making sure whose they are | 19% |
| asking the kernel who the caller of each of three paths is (R16) | 14% |
| sending to the replicas, and hearing them | 12% |
| the rest: logs, walks, replies, the journal | 27% |

It would have to be over twice as fast, and there is no such peak. ext4 spreads the same work over all cores. The
cure is a core thread for each few volumes, which is another design, and would not help one volume. Twelve of the
requests are the kernel's walk to the directory that is synced. We ruled out these ways around it on paper:

- *A blank for a directory.* `fchdir` and `..` go by the kernel's tree and ask for nothing that we could
  answer, so a raw call would be wrong (R15).
- *The node opens it by handle*, with no walk. That needs root, and works only while the kernel has the name
  cached. We would also have to know that its cached place is still true, which a busy server's renames would
  seldom let us. It would speed up a benchmark of a few mailboxes.
- *Other threads read the mount's requests.* That is at most a fifth, and puts a thread that can lose its
  processor in the way of every request.
