# O9b. An object that gives `EIO` stops a volume's backups

Found while attacking [the fix for O9](o9-backups-reuse-damage.md#attack).

## How it showed

A pack in a directory repository gave `EIO`, as on a bad sector. Every later backup of its volume failed, until `backup run --full`. A table or a manifest did the same.

## Cause

Each backup reads the objects that it would use again. It took every failed read, except that of a missing object, to mean that the repository was out of reach.

## Fix

A read that gives `EIO`, `EBADMSG` or `EUCLEAN` is now an error of that one object (`Error::Faulty`). A backup treats the object as damaged: it uploads again what it needs of a pack, and becomes a full backup
if it cannot read its parent's manifest or index. `verify` reports the backups that need the object, and `prune` does not count them as good successors.

The error is kept apart from damage, because it may pass, as on a network file system. So `prune` still fails on such a manifest instead of deleting its backup, and a restore still fails instead of going on without the object.
If the error does pass, the only cost is an upload that was not needed.

S3 has no error that concerns one object's medium, so a request that keeps failing there still fails the backup.

## Test

The case O9b makes a pack, a table and a manifest give `EIO` in turn. Without the fix, the next backup fails in all three.

## Cost

A volume whose manifest gives `EIO` is not pruned until the operator deletes that file, which the error names.

## Attack

An independent review took three rounds of backups of two volumes, and made each of the 20 manifests, tables and packs give `EIO` in turn. `prune`, a restore, a backup, another restore and `prune` then ran.
Each backup succeeded, and so did the restore after it. No restore succeeded with wrong files, and `verify` passed once the error had gone. Nothing was found.
