# RS1. `--removed-since` silently left out some removed files

The log names a removal's directory by its number. The restore turned that into one path, by the directories of the backup that held the log, and kept the removal if that path lay strictly below `PATH`.
Whatever failed this test was dropped without a word.

| what was left out | now |
| --- | --- |
| A file whose path is `PATH` itself. | It keeps its name, as in any restore of one file. |
| The files of a directory that was renamed out of `PATH` before the next backup. Dovecot deletes a folder that way. | The directories of the backup before count too. |
| The files of a directory that was later renamed to `PATH`. | So do those of the restored backup. |
| A removal whose way to the top is lost. | The restore warns that it may lack files. |

The report also named the files of an emptied directory that a `rename` replaces. That guess was wrong: the trash logs a replaced directory like a removed one. The test has that case too.

Nothing records a rename. So a directory that is made in `PATH` and leaves it between two backups is found only where it went.

`a_restore_finds_what_was_removed_at_its_very_path_or_from_a_directory_that_was_renamed` has the cases.
