# K43 again. A disk that was two thirds full kept no spares of its recent tables

This is what [the first fix](k43-recent-table-costs-sound-rows.md) left.

## How it showed

On a disk with less than a third and under 8 GiB free, one flipped byte in a recent table made all the older rows beneath its block count as lost.

## Cause

The spares were given up long before the disk needed their room. A node with slow disks is past that share as a rule, since ageing starts only at 30%.

## Fix

The spares count as part of the index. They go only with the ballast, which is released when a job has run out of room, or another program has filled the disk.

## Cost

A small disk is low on space sooner, by about a tenth of its index, and by the tables that await a compaction.

## What remains

If both the block and its spare are gone on every copy, nothing says which keys the block held. Two indexes that differ only inside that block then look the same,
and in one of them a given older row was replaced or deleted. To serve that row would be a wrong answer there, so `EIO` is the only sound answer.
So K43 is a loss. If the damage passes, the rows [come back](nc1s-contents-of-lost-rows.md).

## Two failed attempts

The other way in is a disk without ballast, which drops its spares. We built two ways to keep them, each one condition in `spare_tables::refresh`.
The trial filled a store of 48 to 96 MiB with files of 200 to 500 bytes, let another program take the rest of the disk, removed two files in three, and waited 15 s for ample room.
Each design ran once, with four sizes.

| design | stores that got their room back |
| --- | --- |
| today's | 3 of 4. The fourth timed out, and stopped cleanly. |
| write and keep all spares | 1 of 4. Two of the others had not ended after ten minutes, with their digest and checkpoint threads still there. |
| keep the spares that exist, and write no new ones | 1 of 4. One timed out, one had not ended, and one never let go of its ballast, which shows nothing. |

Deleting takes a flush and a compaction, and those need the room that the spares hold. So both designs break the promise that removing always works on a full disk.
Neither closes the gap: on a disk with no room at all, a new table's spare cannot be written.

## Test

`a_flipped_byte_in_a_recent_table_costs_no_row` now also runs on a disk that is four fifths full. `known_bug_a_recent_table_without_its_spare_copy…` shows the rest.
