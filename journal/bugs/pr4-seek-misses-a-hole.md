# PR4. `SEEK_HOLE` missed a hole, and an overwrite gave `EDQUOT`

Found by the independent test under stress at 1156deb3.

## How it showed

After 100 small overwrites, `SEEK_HOLE` gave the file's end in place of its hole, and an overwrite at the quota was refused.

## Cause

The search asked the shared area again for each gap between undigested writes. After 64 queries, a seek took the rest for data, and the quota took it for a hole.

## Fix

Both now share one function, which keeps the last answer and asks again only beyond its end. That alone still guessed when the undigested writes filled the gaps between many stored pieces. So the count of queries also starts again at each undigested change. The limit now applies only to gigabytes of stored data without a hole, as the manual says.

## Test

`a_seek_finds_the_hole_behind_any_number_of_undigested_writes`, and the cases PR4a and PR4b.

## Cost

A search can make a query for each undigested change in its way.
