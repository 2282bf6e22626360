# AR2. `undelete` skipped the mail of a home that had taken an erased name

Found by the independent test of the fixes of restores at 3b87add7.

## How it showed

`ada` was erased, and `ada2` was renamed to `ada`. `undelete` brought back 1 of her 21 messages, with exit code 0.

## Cause

The fix of OP11 handed an erasure down to every name below its path, whichever directory was there now.

## Fix

An erasure counts only at its own path. Handing it down was never needed, since an erased directory does not come back, and so is never filled. The command names each path that it leaves out. A removal at exactly an erased path is still mistaken for the erased one, which is part of OP11b.

## Cost

None.

## Test

Case AR2.
