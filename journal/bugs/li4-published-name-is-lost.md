# LI4. The rename that published a synced file was lost

Found by the independent test of the clients at 1156deb3.

## How it showed

A process under the library renamed a synced message into `new/`, just after its node, the primary, was cut off. The rename returned, the node died, and `new/` was empty. The file had been synced on another node, by `syncfs`, before a reload, or before 17,000 other files.

## Cause

The primary made a link or rename wait for its commit only if it remembered the file as synced. That set heard only of local fsyncs, held 16,384 files, and ended with the epoch. A file that was missing from it counted as unsynced.

## Fix

The set is deleted. The route marks every link and rename as durable. We did not invert the set, as the finding proposed, since a set of unsynced files would have to hear of every kind of sync too. The exception for mdbox is gone as well.

## Test

`a_message_is_published_with_a_commit_however_it_was_synced`, `every_later_name_of_a_message_waits_for_its_commit` and `a_lock_holders_rename_of_an_open_file_waits_for_its_commit` in the engine's directed tests, and the cases LI4a to LI4d.

## Cost

One commit for each link or rename that used to return early: a change of flags in a Maildir, the rename of an index, and mdbox's rename of a message. A Maildir delivery's own rename already waited.
