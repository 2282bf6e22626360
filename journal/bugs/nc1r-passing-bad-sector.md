# NC1r. A sector that failed for a while cost its rows for good

[The fix of NC1](nc1-passing-read-errors.md) named this gap.

## How it showed

On all three disks, the sector of the index with one message failed its reads while the indexes were rebuilt. Once the sectors worked again, the message still gave `EIO`.

## Cause

While it lasts, such a fault cannot be told from a bad sector. So each node recorded a gap, and moved its old index to `store.damaged-N`. Nothing read that again.

## Fix

If a gap came from a read error, the store notes the old index in `old-indexes/`, and a thread tries it until no copy has lost rows.
It takes a row back only if the old index is of the copy's history, has reached the range's stamp, and the key has no row now. Imports already rely on that rule.
Contents are checked against their checksums, and written afresh. No row or message has a new format, and an earlier release ignores the notes.

For a day, unless space is tight, the store pins its segments as a snapshot does, and a splice leaves the old index all its tables.
The pin outlasts all of the store's threads, since the cleaner can still delete segments while they stop.

We rejected waiting until a peer has the rows. Three true bad sectors would then stop every volume, where they now cost a few files.

## Cost

While rows are lost, the bad sector is read again, at first each second, and in the end each hour. Deleted contents can keep their room for a day longer.

## What remained

[NC1s](nc1s-contents-of-lost-rows.md), which is fixed. After that day, or on a tight disk, the segments and tables that the rows need may be freed. Sparing them for ever would stop erasures, and fill the disk.
Packs are not spared. A block that fails its checksum is not tried again.

## Test

Case NC1r, `rows_come_back_once_their_table_can_be_read_again` and `an_old_index_gives_lost_rows_back_and_undoes_no_later_change`.
