# An `undelete` that was given again passed over a hard link

`undelete` passes over a file that has another name below the path, since a program may rename by a link and a removal. If a first command was interrupted after it had put back one of a message's links,
the second took that link for such a name. It left out the others with a note, and exited with 0. That happened between any two folders that had been emptied, and between `cur` and `new` of a removed Maildir.

| option | outcome |
| --- | --- |
| Put a file's links back in one batch. | A batch is not atomic, and the links lie at different depths. |
| Count no name that the log has for that file. | A duplicate that the user removes after an `undelete` would then come back with the next. |
| Count no such name, unless the file's last change was a removal. | Chosen. A removal and an undeletion both set `ctime`, so that tells which came last. |

If a mail program renames the returned link before the second command, the others are still passed over, and [the command fails](kn9-mail-left-out.md). Nothing records a rename, and the other choice would double mail.

`a_second_undelete_completes_the_other_folders_and_doubles_no_message` has the cases.
