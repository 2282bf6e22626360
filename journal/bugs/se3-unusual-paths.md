# SE3 and BK5. `erase` and `undelete` failed on long paths, and `erase` on names that are not UTF-8

Found by the independent tests of access and of backups at 1156deb3.

## How it showed

One user's path of over 4,096 bytes stopped `undelete` of the volume, and `erase` of that user. A home with a Latin-1 name could not be erased.

## Cause

Both commands used whole paths in their calls, and `erase` held its path as text.

## Fix

`erase` walks by descriptors, without recursion, and holds its path as bytes. `undelete` opens a long path in steps. A node is asked to locate only the part of a path that is UTF-8, which every volume's path is.

## Cost and limits

`undelete` passes over paths beyond the limits of a restore. It brings back all the rest, names one of them, and fails.

## Test

Cases SE3a, SE3b and BK5, and `a_tree_of_any_depth_is_erased_and_stops_no_other_users_undelete`.
