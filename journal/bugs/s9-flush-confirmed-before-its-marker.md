# S9. Damage to the last flush passed for a torn write

Found by the review of 3d6dfa5. It is what the fix of [S9c](s9c-last-flush-damaged.md) left.

## How it showed

The only two copies that had a write crashed within 10 ms of its flush, and it was damaged in both journals. The volume went on without it, and reported nothing.

## Cause

Only a later entry shows that a bad one had been flushed. A write was confirmed before any such entry was on the disk.

## Fix

The journal reports an entry as durable only once a later batch, which says that it was flushed, is on the disk too. A busy journal's next batch does that, and an idle one gets a flush marker at once. The reserve has a page for the last marker.

The cheaper form confirms once all three copies have flushed, or two have also flushed the marker. We did not build it. It needs a second kind of acknowledgement, would do nothing before `finalize`, and would leave seals and memberships unprotected.

The same mistake was in two more places. Records that had been copied forward became the only version with nothing after them, so the anchor that drops the originals now says how far the journal is flushed.
And recovery looked for distant evidence only at the starts of pages. It now looks at every offset. The format is unchanged.

Damage to both a record and everything after it still looks like a torn write. That takes two damaged pages in each of two journals.

## Cost

On a disk, a commit waits for two flushes, and a lone one takes one more page of the ring. On tmpfs a marker needs no flush.
One writer of 4 KiB on three nodes, on a very busy machine, had medians of 0.34, 0.49 and 4.36 ms before, and 0.84, 3.19 and 3.05 ms after, in alternating runs. The old programs were a release build and the new ones were not, so that is only a rough guide.

Each step of an election waits for two flushes too. In the independent test of this fix, a takeover took 3.7 s in place of 3.4 with flushes of 100 ms, and 5.7 s in place of 4.0 with 200 ms (BJ4).
A `volume move` took about three times as long with 40 to 60 ms. By the code, a disk now counts as slow from 125 ms a flush, where it was 250.

## Test

`damage_to_a_flush_just_before_a_crash_is_reported`, which was an expected failure, and `damage_to_a_record_that_was_copied_forward_last_is_reported`.

The new timing made seed 18 of the simulator's `--packs` refill a disk with 17 MB in chunks of 4 KiB. That alone took 18.4 of the 20 s that a recovery may take. We raised the limit, against our rule, and have since restored it. Seed 18 and 1,500 more now pass, but only because timing has changed. `known_bug_an_emptied_disk_is_refilled…` keeps its cluster as an expected failure (W26b).

The simulator's `damage_journals` stays as it is. Its seed 71032257 is not this bug: there the damage was reported, and the only sound record was on a replaced copy, which cannot offer records.

## What remains (S9r)

`known_bug_damage_to_a_confirmed_record_and_to_all_that_follows_it_is_reported` shows it, and no change to recovery can fix it. A power cut may leave any bytes in the pages of an unfinished flush (R3).
So the damaged journal equals one whose node lost power before it confirmed the record. To report the first is to demand `accept-loss` after an ordinary power cut.
A third flush to another place would only add one page to those that must be damaged. Evidence on another machine is the third copy, which this fault assumes to be behind, as U5 does.
