# S8. An import dropped the last sound version

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

Two copies were damaged in the same place while the third was away. When the third returned and imported, it dropped its own sound version. One delivery during its absence was enough to lose
all the old messages of a mailbox whose rows were lost. And damage to an appended message cost it the message before, in the same block.

## Cause

An importer may keep its version only if no record since has changed it, and the source could not tell. A lost range has the index of the loss as its stamp, and an extent has that of the last
write which a digest merged into it.

## Fix

While some copy lacks a record, the others' digests add the keys that it changes to a *change log* in the shared area (`store/src/changes.rs`). An export from a damaged copy reads that log, and passes on
as lost only the keys and bytes that were written since the importer's position. The log is trimmed as soon as every copy has the records, unless this copy is damaged.

We first considered a field in each inode for its last overwrite. That does not help when the inode's own row is among the lost ones, or for a Maildir, whose names are renamed all the time.

**What is left.** The log is exact only for its last 524,288 records, is not kept on a disk that is low on space or before protocol version 2, and has a gap wherever the source itself imported. The importer then behaves as before.
Without a log nothing shows whether its rows are current, and serving them could give a wrong answer. A log without a bound would fill the disk while a copy stays away.

We tried a log without a bound, in the store alone, with a source that had lost every row. After 524,288 and after 2,097,152 records that made and removed names, the importer still dropped a sound file. The cause was
[another limit](s8-many-changes-drop-every-lost-row.md), which has been eased. A longer log would still end when the disk runs low, and an export reads all its writes into memory. So the log now [summarizes its oldest records](s8-import-far-behind.md).

Without a log, no fix can serve the rows. An inode's version already spares a file that has not changed, if its own row is sound. What remains is a row that is lost on both other copies, with no record of whether it
changed. Nothing on any disk then says whether the importer's version is current, so it could be kept only for salvage, and never be served.

## Test

In the store's `lagging.rs`: `old_messages_survive_an_import…` and `a_message_survives_an_import…`, which were expected failures, and `an_import_inherits_the_loss_of_exactly_the_rows…`.
`change_logs_of_any_length_make_no_import_keep_a_stale_row_or_byte` checks random orders of damage and imports for wrong answers.
`known_bug_a_file_survives_an_import_from_a_source_whose_change_log_is_too_short` shows what is left.

## Cost

A new kind of row, and an optional end of a chunk, in protocol version 2. A digest writes one more row and removes an old one. While a copy is away, the others use about 100 bytes of disk for each record,
and so up to about 50 MB for each volume. Speed was not measured.

## Attack

A second review ran 3,000 more random histories of 70 steps, with small writes and denser damage, and found no stale row or byte. On three real nodes, a replica was killed between two deliveries, and the second was damaged
on both other nodes in the block that the two share. The first could be read after the import, and could not before the fix. Forks and mixed versions were only read.
By reading, there is one more limit. If an inode's row is lost and has changed, nothing says how long the file is, and the importer drops all of it.
