# AD1. Erased mail came back if the backup store's clock was ahead

Found by the independent test of the fix of NT1, which had caused it.

## How it showed

The store's clock was five minutes ahead. A home was backed up in the root volume, moved to a new volume at the same path, and erased. A restore brought back all 30 messages.

## Cause

An erasure is compared with another volume's backups by date. The backup had the store's date, and the erasure had the primary's.

## Fix

If another volume's backup exists when an erasure is recorded, and has a later date, a second record gets that date. It has the usual format, and an origin that no volume has.

The erasure's own record could not take the later date. Its time identifies it in its volume's backups, so it would have hidden later mail at the same path.

## Cost and limits

`erase` lists each holder's backups once more. Another volume's backup that is still running at the erasure is still judged by its date alone.

## Test

Case AD1.
