# SR1. One lost block stopped its volume's standby

Found by reading.

## How it showed

Once a block was damaged on every copy, the standby refused each later backup of that volume. `promote` took the repository over, and then failed.

## Cause

A step could only make the volume equal to a backup, and such a backup describes no whole volume.

## Fix

| option | verdict |
| --- | --- |
| Write zeros for the block | A wrong answer. |
| Restore as with `--keep-going` | It reads every file at each interval. A message is usually found damaged because it has been renamed, and its old name would be removed, with the last sound copy. |
| Set aside whatever such a backup replaces | Each mailbox that grows would be kept again at every interval. |
| **Go by the difference, and leave a damaged inode's bytes alone** | Chosen. Its names follow. Once it is sound again, it is downloaded whole, since the old backup no longer describes it. |

Lost rows are harder, because an inode or a name that a backup lacks looks removed. The difference declines if a directory is marked as damaged, or if an inode has gone and not all its names.
The comparison then removes nothing from such a directory, and every step compares until one has missed no name. Meanwhile the volume's state is `damaged`.

## Test

Case SR1, and `follow_lost_blocks` and `follow_lost_rows` on random histories. The first also found that a directory with a lock file's name kept a wrong time after a file in it was replaced.
