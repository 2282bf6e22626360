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
Keeping the spares on a disk without ballast could stop the compactions through which deletions give room back.

## Test

`a_flipped_byte_in_a_recent_table_costs_no_row` now also runs on a disk that is four fifths full. `known_bug_a_recent_table_without_its_spare_copy…` shows the rest.
