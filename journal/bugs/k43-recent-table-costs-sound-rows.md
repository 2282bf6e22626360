# K43. A damaged block of a recent table cost rows that were sound

Found in development, and listed among the known issues of 0.2.

## How it showed

By reading. A recent table has only the rows that lately changed, so the keys of one block lie far apart. When the index was rebuilt, every older row between them counted as lost.
With such a block on each of three nodes, the ranges overlapped, and rows that were sound on every disk gave `EIO`.

## Cause

Nothing showed which of the older rows the damaged block had replaced. Only the last 256 KiB or twelfth of a table had a spare copy.

## Fix

A table that lies over an older one now has a spare copy of all of it, from which a rebuild restores it. The oldest tables need none, since a block of theirs costs only its own keys.
A disk with less than a third and under 8 GiB free keeps no such copies, since a full disk would be the worse fault.

## Test

`a_flipped_byte_in_a_recent_table_costs_no_row`, in the `service` tests of `rocks`. `known_bug_a_recent_table_without_its_spare_copy…` shows what is left.

## Cost

Recent tables are written twice, which lengthens checkpoints, and the index takes about a tenth more space. Speed was not measured.

## Attack

A second review read the change, and added the expected failure. Nothing was found, and checkpoints were not timed.

## What else could save those rows

We considered the damaged table's Bloom filter, and did not build it. The filter can show that an older row was not replaced, but not that the damaged block held no new key beside it.
Reading a file or listing a directory scans a range of keys, so those calls would still have to give `EIO`. Only a second copy of the block says what it held.
