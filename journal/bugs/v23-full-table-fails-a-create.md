# V23. With 16,384 lazy files open, an exclusive create made its file and gave `EEXIST`

Found by an independent review.

## How it showed

Under the library, a process kept 16,500 files open in three volumes. Its `open` of a new name with `O_CREAT | O_EXCL` gave `EEXIST`, and the file existed.

## Cause

The node limits lazy files in each shard, but the library's table has 16,384 places for all shards. The library took a place only after the node had opened the file.
If none was free, it closed the file and let the kernel repeat the open.

## Fix

An open with `O_CREAT` or `O_TRUNC` takes its place first, as it does its descriptor. If none is free, the kernel makes the only open.

## Test

Case V23 is the review's script. It failed before the fix.

## Cost

None.

## Attack

An independent review found nothing. After 17,000 creates that failed, the next file was still lazy, so they leak no place. With 16,500 files open, in one volume or in three,
exclusive creates and opens with `O_TRUNC` gave the right answers while other files were closed in between.
