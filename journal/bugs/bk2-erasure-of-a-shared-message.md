# BK2 and OP11b. Erasures were known only by their paths

BK2 was found by the independent test of backups at 1156deb3, and OP11b by that of the fix of OP11.

## How it showed

A message of two erased users stayed in the trash and in new backups. After a rename above an erased file, `undelete` brought its name back, and left out what another directory had lost at the old path.

## Cause

`erase` spared a file for any logged removal elsewhere, even one that an erasure had covered. `undelete` compared only paths.

## Fix

A removal counts as erased if its directory has been freed. If the erased path is a file that stays, the volume also records its name by its directory's number.
`undelete` believes a path's record for a directory only if that has been freed.

## Cost and limits

More calls for each shared file and each undeleted name. The erasure of a single file that stays takes two of a volume's records. See also [BB1](bb1-regressions-of-the-backup-fixes.md).

## Test

Cases BK2 and OP11b, and the tests in `erasing_shared.rs`.
