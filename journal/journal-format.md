# The journal's format, and how its space comes back

> - **Problem.** Any subset of unflushed pages may survive a crash, nothing beyond a gap may come
>   back, and one stuck volume must not fill the journal.
> - **Options.** Sequence numbers, chained checksums, zeroing the rest at start-up, or a new segment
>   for each start.
> - **Decision.** Each entry holds its address, the previous checksum and a random id of the
>   daemon's run, and live entries are copied forward. The options were compared on paper.

Two rules shape it. Any subset of unflushed pages may survive a crash, and nothing beyond a gap may
ever return (R3). And a volume that cannot release its records must not stop the others (R4). The
options below were weighed on paper; only the chosen ones were built.

## Keeping the dead dead

| option | why it is not enough |
| --- | --- |
| a checksum and a sequence number | After a crash the gap is filled again, and the old entry beyond it has the next number. |
| also chain each checksum to the one before | A primary resends the *same* record, so the gap is filled with the same bytes and the chain closes. |
| zero all that lies beyond the gap at start | Up to 256 MB of writes, and it rewrites the page that holds the last confirmed entry. |
| start a new segment at every start | A daemon that keeps crashing fills its journal. |

So an entry holds its address, the checksum before it, and a random number for the run of the daemon
that wrote it. At start, the anchor records where the new run takes over. The checksum is salted,
because the ring is full of old mail, and anyone can send a message that looks like an entry.

Each batch starts on a fresh page, so no flush touches a page that holds confirmed data. On tmpfs
nothing can tear, and batches are packed.

Every entry also notes how far the journal had been flushed. A good entry beyond a gap can so prove
that the gap is damage and not a crash, and the node reports it.

## Moving the tail

Recovery needs to know where to begin. Noting the tail in each segment's header would save a write,
but a full journal has no room for the header that would free it. So two anchor pages are written in
turn, and ride along with the next flush.

Copying forward whenever the journal is full would be wrong in the common case: there it is full
because digestion lags, and the oldest records are about to be released. What marks a stuck volume is
the *dead* space behind it. The oldest segment is copied if that is nearly free, if three quarters
of the used space is dead, or if dead space is more than twice the room left.

## What the tests found

- The first reserve for seals was smaller than the dead space at which copying starts. A full journal
  that kept sealing ran out of room for good. The two are now derived from each other.
- That threshold was then taken from the ring's size, and a stuck volume of 200 KB blocked a journal
  of 512 KB. It now follows the live bytes, which are what copying pads.
- Four safeguards were removed in turn, to see the crash test fail: the fresh page, the run number,
  the flush between copy and anchor, and the flush between anchor and reuse. The last went unnoticed,
  since in a journal as small as the test's the reserve alone keeps records off the old tail. It has
  a test of its own now.
