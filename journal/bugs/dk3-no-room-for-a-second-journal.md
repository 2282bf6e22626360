# DK3. Without room for a second journal, a node never came back

Found by an independent check of the disks at 54397479.

## How it showed

A journal of 32 MB had a disk of 64 MB. After a rollback, or with a bad sector in an unused part, every start failed with `ENOSPC`.

## Cause

Only a journal that had lost entries was rewritten by way of a smaller one. And the verdict of the check named a run, so a failed start forgot it.

## Fix

Any rewrite at the same size takes that way, once the old file has been closed. The verdict names the journal. A start also removes a `journal.new` that a crash has left, since no erasure would reach the mail in it.

## Test

Cases DK3a and DK3b.

## Cost

None. A journal whose records do not fit in the free space still cannot be rewritten.
