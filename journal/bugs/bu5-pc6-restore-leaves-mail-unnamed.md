# BU5, PC6. Two restores left the operator without mail that existed

Found by independent checks.

`--removed-since` refused a home that had been removed as a whole, since the tree lacked it, and its advice led to a backup without the last mail (BU5). It now goes on if a backup since that time has some of the path in its trash.
A mistyped path is still refused, after the trash of those backups has been read. The test is `a_held_path_cannot_be_erased_and_its_backups_keep_even_mail_that_came_and_went`.

A resumed `--exact` named only its own set-aside directory, and an interrupted attempt names none (PC6). It now names each earlier one that it passes, in JSON as `set_aside_earlier`.
Keeping the name in the marker would not help an operator who has removed that. The test is `an_exact_restore_names_what_an_earlier_one_has_set_aside`.

## Attack

An independent check restored removed homes from the backups of both releases, and got all their mail.
It also gave `--exact` over a volume that had been made in an empty directory since the backup. All its mail was set aside inside that volume, and the note named the place. That is the state at the backup's time, so it is no bug.
