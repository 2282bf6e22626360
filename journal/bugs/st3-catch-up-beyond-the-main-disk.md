# ST3. A replica that had missed more than its main disk held never caught up

Found by the independent test of storage at 1156deb3.

## How it showed

A node with a main disk of 200 MB and a large slow disk missed 700 MB. Its main disk filled about three times a second, and each time the import began again.

## Cause

Nothing held an import to the speed of ageing, and a full disk drops an import. Staged contents cannot age either. They were put in place only when a chunk arrived while space was low,
which is a few chunks before the disk is full.

## What failed

Backpressure on the import alone, as for digests, did not help, because ageing stalls during an import: it finds no rows for what is only staged.

## Fix

Once space is low on a node with a slow disk, the copy forfeits its old state, which puts the staged contents in place. It then asks for no more chunks until ageing has made room, for up to 5 s after space ran low.
A chunk also pauses while the room that it needs has been freed, but not yet reclaimed.

With only that the case passed, but the import still began again twice. The four chunks in flight are about all that lies between low and full on so small a disk. So such a copy now halves its window.

At first the 5 s began again with each chunk. The independent test of this fix found that a node which other files kept low then took 91 s for 30 MB, while its volume waited (UC2).

## Cost

If ageing has nothing to move, an import on a low disk pauses for at least 0.2 s after every two chunks. While a chunk pauses, the node digests nothing: for up to 0.1 s on a large disk, and 1 s on a tiny one.

## Test

`an_import_waits_for_ageing_while_space_is_low`, `an_import_goes_on_if_ageing_leaves_space_low`, and case ST3.
