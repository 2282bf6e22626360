# BU2. Erased mail returned from a set-aside directory that had been deleted

Found by an independent check. `restore --exact` set a user's mail aside, the operator deleted that directory as advised, and `erase` succeeded. A restore and `undelete` then gave her mail.

`erase` looked for such copies only among live names, and only in `EMBERFS-SET-ASIDE-…`. Now one rule gives the original path of whatever a restore has put in a directory of its own.
`erase` follows the path through those directories, live or removed. It refuses while a copy exists, and frees the others. An erasure's record hides the copies in earlier backups too.
A record for each copy was rejected: once the trash has been purged, finding them means reading every backup.

The cost is a second listing of the directories above the path. A removed volume's files, which a restore gathers at the top of the mount, count as being at that top.

The test is `an_erasure_covers_the_copies_that_restores_have_made_even_if_those_were_deleted`.
