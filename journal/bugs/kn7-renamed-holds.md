# KN7. A rename or a full disk defeated a hold

An independent check found that the manual gave both as rules. `erase` accepted a held home under its new name, and `prune` removed the backups that had it there.

Nothing records a rename, but a file keeps its number. A hold takes that number from the backups just before and after it began. `erase` refuses a path that has that file at, above or below it, also in the trash, and `prune` keeps each backup that has it.
Storing the number with the hold would not serve the holds of release 0.6, nor those that are added without a cluster. The cost is two or three lookups for each hold, in each prune and erasure of its volume.

`restore --exact` also moves held mail, to a path that shows where it was. The guard now checks that former path too.

The tests are `a_hold_follows_mail_that_is_set_aside_and_a_home_that_is_renamed` and `prune_keeps_the_backups_that_have_a_held_file_under_a_later_name`.
