# NC5. A damaged journal needed room for a second one

Found by the independent test of the core and its disks at 1156deb3.

## How it showed

A bit flipped in a journal whose disk was one and a half times its size. The node did not start again.

## Cause

What a damaged journal still holds is written to a new file of the full size, which then replaces it atomically.

## Fix

If that does not fit, the smallest journal that holds those entries replaces it first, and the full one replaces that. A start after a crash in between sees only a change of size.

## Cost

None. The disk still needs room for the live entries beside the journal, and for a second journal if the first is kept for its read errors.

## Test

Case NC5.
