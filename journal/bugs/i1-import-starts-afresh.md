# I1. An import starts afresh after each restart

Found by [the first check of the promises](../checks/promise-check-1.md).

## How it showed

A review found it in [a check of the promises](../checks/promise-check-1.md). There node 4's disk was emptied, and all nodes then lost power five times in 54 s. Node 4 was still reported as
empty when node 5's disk was emptied too, so two volumes waited for `accept-loss`.

## Cause

An import belongs to one snapshot, which ends with its source's daemon. What has been staged is thrown away when either end restarts, and the next import
asks for everything since the copy's own position, which is still zero. So a copy is never filled if the restarts come more often than one whole import takes.
The test below shows that. We did not prove that it is what happened in that run, but its nodes were up for 7 to 14 s at a time, of which an election takes 3 s, and a later run needed 27 s to fill node 4.

## Fix

Staged batches describe states and are applied in order, so a second import can add to them. With each chunk, the shared area stores a *resume point*: the first
byte that has not arrived, and the snapshot up to which everything before that byte is current. The next import names that point. Its source, which may be another
node, sends what precedes the point as a difference from that snapshot, and the rest as before. A checkpoint about once a second makes the progress durable.

Three rules keep it safe.

- A source resumes only if its snapshot contains the newest staged position, by its epoch and index. So nothing is kept from a history that an accepted loss has
  given up. Otherwise it exports from the beginning, and the importer refuses that, discards what it has staged, and asks again.
- Whether the importer may keep what is damaged at the source is still judged from the copy's own position. So a resumed import drops nothing that a fresh one
  would keep ([S8](s8-import-drops-last-version.md)).
- A digest or a rebuild of the index removes the resume point. Repairs wait while there is one, since they cannot see staged blocks.

An import still starts afresh at protocol version 1, on a disk that has become completely full, and on a joining node whose replacement has been abandoned. The last case was [fixed in version 3](../rebuilds.md#resuming).

At first, a disk that was only low on space also dropped its resume point, to free what was staged. But such a copy forfeits its old state at its second chunk, and from then on applies each chunk at once, so there was nothing to free.
It now keeps the point once it has forfeited. It can therefore start afresh once, if space runs low between two attempts.

## Test

`an_emptied_node_that_keeps_losing_power_is_filled_in_the_end`, and `an_emptied_node_that_is_low_on_space…`, which were expected failures, and `an_emptied_node_is_filled_in_the_end_although_its_sources_keep_restarting`,
in the replication tests. In the store's `cases.rs`: `an_import_resumes_in_the_middle_of_a_file…`, `an_import_is_not_resumed_from_a_snapshot_that_lacks_what_is_staged`, and
`imports_that_are_resumed_amid_damage_give_no_wrong_answer`, which mixes resumed imports with crashes, lost rows, forfeits and repairs.
On three real nodes, an emptied node was killed whenever it had imported 450 MB of 960 MB. It was full at its third start, and `fsck` agreed. Without the fix it was still empty after eight.

## Cost

Version 2 has one more message, and optional ends of a chunk and of the row that describes a copy. A member that imports takes a checkpoint about once a second.
What has changed during an interruption is staged twice. Speed was not measured.

## Attack

A review broke off 42 imports 182 times on three real nodes, and found no wrong byte. The importer lost power, or was killed or paused, or its source was killed, which often changed the source and the primary.
Some importers began empty and some were behind. Between attempts, files were overwritten, truncated, punched, renamed, removed and created. In eight imports the disk was nearly filled too, which made some copies forfeit their old state.
After each import `fsck` passed, and the importer became the primary and served the names and bytes of the review's model. The losses of power were shutdowns of ext4, which drop what is unflushed but tear no sector.

Four more imports, each broken off three times, had damaged blocks on both sources, including some that only the importer had sound. Every file was read correctly afterwards.
`accept-loss` on a copy with a staged part served its old state, with nothing of that part. A joining node that lost power gave back the space. Lost rows of the index were only read about, not tried.

A review killed a real node 24 times in three runs while it imported about 400 MB, with its disk held low on space or changing between ample, low and full, and with files overwritten, truncated, renamed and removed between the kills.
On the disk that stayed low, the import went on from where it was. In each run `fsck` agreed in the end, and all 280 files were right when that node led, so nothing was found.
