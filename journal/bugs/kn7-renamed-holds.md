# KN7. A rename or a full disk defeated a hold

An independent check found that the manual gave both as rules. `erase` accepted a held home under its new name, and `prune` removed the backups that had it there.

Nothing records a rename, but a file keeps its number. A hold takes that number from the backups just before and after it began. `erase` refuses a path that has that file at, above or below it, also in the trash, and `prune` keeps each backup that has it.
Storing the number with the hold would not serve the holds of release 0.6, nor those that are added without a cluster. The cost is two or three lookups for each hold, in each prune and erasure of its volume.

`restore --exact` also moves held mail, to a path that shows where it was. The guard now checks that former path too.

A full disk purged the whole trash, and logged no further removal. Under a hold it now purges only what a backup has, and goes on logging.
The cost is availability: removals in that volume free nothing until a backup. Sparing only the held paths was rejected, since the log is purged from its head and names directories by number.

A home that no backup has had at its held path is still not followed, nor is a folder that is moved out of it. Both need renames in the trash's log, as [KN9](kn9-mail-left-out.md) does.

The tests are `under_a_hold_a_shortage_takes_only_what_a_backup_has`, `a_hold_follows_mail_that_is_set_aside_and_a_home_that_is_renamed` and `prune_keeps_the_backups_that_have_a_held_file_under_a_later_name`.

## Attack

An independent check filled all three disks under a hold. That [stopped both writes and backups](ha2-hold-on-full-disks.md), and has been fixed.

## A rename before the first backup

`hold add` now also stores the file's number, in an object beside the hold's record. The backups still serve the holds that lack it. That costs one more read for each hold, in each prune and erasure.
The test is `a_hold_follows_a_home_that_is_renamed_before_its_first_backup`.

What is renamed out of the held path stays open. A link and a removal, as Dovecot moves mail, and a move to another volume both leave the file in the trash, so only `rename` escapes. None of these has been built:

| option | why not yet |
| --- | --- |
| Refuse to erase anything in the volume that has changed since the hold began | No active user could be erased for as long as a neighbour is held. |
| Fail such a rename with `EXDEV`, so that `mv` copies | A hold on one folder would break Dovecot's renames, and any hold those of `restore --exact`. |
| Log the rename as a removal | `undelete` could bring a message back under each name that it has had. |
| Tell the volume which directories are held, and have it note each file that leaves one | That should work. It needs new calls and stored entries, and a walk to the top in each rename of a held volume. |

An independent check renamed such a home and then its new parent, and added the hold again for a new directory at the old path. `erase` refused the home, its parent and its contents until the hold was removed.
