# W24 and J23. Erased mail stayed in a quiet node's journal

Found by [the check of what was weakened](../checks/what-was-weakened.md).

## How it showed

`erase --status` said that the mail was gone from the nodes, and `grep` found it in their journals.

## Cause

Only later writes overwrote the ring.

## Fix

An erasure's round ends by having the journal go round once. It waits until the digested records are released, so that none is copied forward. It then appends entries of zeros
until a whole lap is flushed. They are truncations that remove nothing, like flush markers, so every release reads them. Zeroing the dead pages in place would have broken the rule
that a flushed page is not written again before it is reclaimed.

## Cost

Each round writes up to `journal_mb` more, at 8 MB/s, so it takes half a minute longer by default.

## Test

`an_erased_marker_is_nowhere_after_the_runbooks_commands` no longer writes anything before it searches the journals.
`an_erased_marker_is_in_no_pack` covers mail on a slow disk, which had no test (J23), and no fault.
