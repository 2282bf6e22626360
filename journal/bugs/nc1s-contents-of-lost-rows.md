# NC1s. A node deleted what its lost rows needed, before they could be read again

This is what [the fix of NC1r](nc1r-passing-bad-sector.md) left. Reading that code for this fix found the last two ways in below.

## How it showed

If the same rows were unreadable on every copy, they could go on giving `EIO` once the disks worked again.

## Cause

The store kept what an old index needed only in the likeliest case. It let go of it:

- after a day, or once room was short, since it kept *all* older segments and could not afford that;
- at once, if the disk had given wrong bytes and not errors;
- always, for packs;
- if the daemon ended between replacing the index and setting the old one aside, since the next start took that for a draft;
- if the disk was too full for the note that names the old index.

## Fix

While a row is lost, nothing that it may need is deleted. Only the operator ends that, by deleting `store.damaged-N`.

What makes that affordable is to keep less. The old index has a summary of each segment, which names the files that were written there. A segment is kept only if
its summary overlaps a lost extent, or cannot be read. So one bad block holds a few segments, and lost names or inodes hold none. The set shrinks as repairs become durable.
Packs have no summaries, so a copy with lost extents keeps all the packs that the old index knew. `disk clean` leaves that copy's strays alone, and the old index can read them.

Every old index with a gap is tried, whatever the error was, and its own tables are dropped from the page cache first. It gets its note before it is replaced.

## Cost

While rows stay lost on every copy:

- Their segments and the old index's tables keep their room, also on a full disk. The log says so. After a lap, the copy's packs can take twice their room.
- Erasures and `disk drain` wait, if a kept segment or pack is in their way.

A tight disk that has lost a whole table of extents needs room for their contents twice, until the repair lets their segments go. If it has none, the operator must delete the old index.

## Test

`a_disk_that_is_short_of_room_frees_all_but_the_contents_of_lost_rows`, `a_pack_that_only_lost_rows_name_is_kept_until_they_come_back` and `a_half_spliced_index_never_serves` failed without the fix.
`lost_rows_can_come_back_after_two_days` replaces the expected failure. No test has wrong bytes in the page cache, or a pack whose own row is lost too.
