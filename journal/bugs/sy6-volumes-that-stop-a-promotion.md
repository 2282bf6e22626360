# SY6, SY7 and SY9. Removed volumes stopped a standby and its promotion

Found by an independent check. In each case a restore of `/` succeeded, and `promote` failed after it had taken the repository over.

| id | how it showed | fix |
| --- | --- | --- |
| SY6 | A volume was removed and its path erased, but the root's last set still named it. Its follower failed for good. | An erased path counts as one without a backup, and its volume is emptied. |
| SY7 | With a node down, the directory above a removed volume cannot go. The volume around it stayed `incomplete`. | That directory is only emptied, and goes once the node has heard. Meanwhile each step compares, and `status` says so. |
| SY9 | `/mail` was removed and `/mail/1` made. The newer backup of `/mail/1` made the root's look too old to show the removal. | An inner volume's backup does not count if the plan still has it, since it can be applied again. |

A volume without a backup also kept a drill's files after `follow --discard`. It is now emptied in the same way.

## Test

Cases SY6, SY7 and SY9, and `follow_no_backup`.

## Attack

An independent check saw the three cases fail without the fixes. Emptying a volume without a backup [went too far](sa1-erasures-trust-a-date.md) with a new repository.
