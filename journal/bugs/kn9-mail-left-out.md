# KN9. Two commands left out mail and succeeded

An independent check found both in this journal, and neither among the known issues.

**A [second `undelete`](resumed-undelete-skips-a-link.md)** passed over a file's other links if the link that had come back was renamed meanwhile. It now fails at its end, and names one.
It suspects a file that has changed since its last removal, and has a name in a folder where it lost one. In a Maildir the two names must share their unique part. Without that test, a message that was moved to Trash and back would fail every `undelete` of its home.
Bringing the link back was rejected, since a program that renames by a link and a removal leaves the same traces, and mail would be doubled.
The test is `a_second_undelete_fails_if_a_link_that_has_come_back_was_renamed`.

**[`--removed-since`](rs1-removed-since-omits-files.md)** misses a directory that is made in `PATH` and renamed out of it between two backups. That stays open, and a restore of a path above both places has the files.

| option | why not |
| --- | --- |
| Warn of every removal in a directory that the backup before lacks | Any user's new folder would cause the warning, in each restore of any other. |
| Log a directory's rename as a `Removal` | `undelete`, `erase` and the purge all take an entry for a lost name, and so does release 0.6 in the backups. It needs a new kind of entry, in the log and in the backups. This has not been built. |
