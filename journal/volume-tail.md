# The primary's view of a volume

> - **Problem.** The primary must answer from the shared area plus the undigested records, and know
>   which uncommitted records each reply depends on.
> - **Options.** Wait for all records, for the last change to each inode, or for the last change
>   that another process made to each value.
> - **Decision.** An in-memory overlay tracks the last foreign change to each value, so a `stat`
>   does not wait for other mailboxes' flushes. The options were compared on paper.

**Problem.** A call must be answered from the shared area plus the records that are not digested
yet, on the thread that commits. Digestion runs on another thread, so the area may be ahead of what
it has reported. And R5 needs to know, for each answer, which uncommitted records it would give away.

**Chosen.** `crates/fs` keeps the newest value of every inode, name and byte range that the tail has
changed, with removals and holes as values. That overlay is right over any state of the area between
the last reported digest and the end of the stream, so reads need no snapshot and no lock. Values
retire into a bounded cache. The alternatives named below were ruled out on paper, not built.

## Which records an answer waits for

- *Everything so far* is simplest, but puts each stat behind the flush of every other mailbox in the
  volume, and about half of a mail server's calls are stats.
- *The last change to each inode* makes a lookup in a Maildir wait for every delivery to it.
- *Kept:* each value remembers its last change, that change's author, and the last change by anyone
  else. Three fields answer "the last change that is not mine" for every process, even when my own
  change lies over a foreign one. A directory has two such histories, with and without the coming
  and going of its names. Operations can only read through a `Draft`, which collects these, so an
  early error cannot forget its cause.

It errs towards waiting in one known place: removing or renaming a file waits for another process's
uncommitted write to it, although only the file's owner and link count matter.

The random test checks the rule directly. Every call is also planned for a process that never
writes, and its answer must equal the model's with all records beyond `shows` thrown away.

## Inode numbers

A process sees its new file's number before the record commits. If the record is lost and the number
is given out again, a stale descriptor reaches someone else's file. Skipping ahead at each takeover
is not enough, because the skip is itself a record that can be lost: two failed epochs in a row would
start from the same number. So the skip is computed, 2^20 for each epoch since the count was noted,
and a create waits if it is 2^20 records beyond the commit. 44 bits last for 16 million epochs.

## Smaller choices

- A directory's size is its number of names. `rmdir` and a lookup in an empty directory then read
  nothing, where a scan would have to step over every name that the tail has removed.
- `stored` (`st_blocks`) is an upper bound. An exact count needs a read before every overwrite, and
  too low a count makes archivers skip data.
- A page of a listing resumes from a cookie alone. If two names share all 63 bits and a page ends
  between them, the second is not listed, though it can be looked up. Chance will hardly do that,
  but someone who can write to the directory could arrange it.

## Cost

`cargo run --release -p emberfs-fs --example tail`: 200,000 appends of 4 KB with nothing digested,
then all retired. Three runs of each version, alternately, on a machine shared with other builds.

| files | plan + apply | retiring all | longest step | the same, never shrinking the tables |
| --- | --- | --- | --- | --- |
| 1 | 380 to 407 ns | 18 to 25 ms | 2.5 to 3.7 ms | 1.5 ms |
| 40 | 387 to 475 ns | 20 to 26 ms | 1.2 to 1.5 ms | 1.2 to 2.6 ms |
| 20,000 | 527 to 565 ns | 33 to 34 ms | 2.1 to 2.3 ms | 0.23 to 0.24 ms |

Retiring in one go would stop commits for 18 to 34 ms after such a burst, so it goes 256 changes at
a time, under 20 µs on average, and each `apply` retires twice what it adds. A core that polls
does it sooner, [in its lulls](cold-mailboxes.md#the-pause-after-a-digest).

The longest step is far above that average. The first guess was that it is all the shrinking of the
tables at the end. That explains the last row only; the rest is probably the allocator returning
memory, which was not confirmed. Shrinking stays: it happens once after a burst (this one is 800 MB),
and without it every volume would keep the room of its largest burst for ever.

## Can the tests fail?

Ten faults were put in by hand, one at a time: among them a hole that is not zeroed, an extent or a
name that retires early, a cache that is not updated, a removal that is not waited for, and no skip
between epochs. All ten were caught, nine of them by the random test.
