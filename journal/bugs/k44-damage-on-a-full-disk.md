# K44. A node with a damaged journal or index does not start on a full disk

Found in development, and listed among the known issues of 0.2.

## How it showed

It was a known issue. With one damaged entry in its journal and no free space, a node failed with "cannot open the journal".

## Cause

Salvaging a journal writes a new one, and rebuilding an index copies it.

## Fix

Both first free the space that the shared area holds back, which since [S5](s5-full-disk-stays-full.md) is as large as the journal. An index that is larger than that space still needs room
from the operator, and its rebuild still stops the daemon for as long as it takes.

## Test

`a_node_with_a_damaged_journal_starts_on_a_full_disk`, which was an expected failure. The rebuild of an index on a full disk has no test.

## Cost

None.

## Attack

A second review read the fix, and found nothing.
