# U10. Any user can keep a node from starting by filling `/dev/shm`

## How it showed

`nobody` kept `/dev/shm` full. After a stop, the node did not start: "cannot open the recovery table: No space left on device".

## Cause

The default runtime directory is in `/dev/shm`, where every user may write.

## Fix

A supervisor that finds less than 40 MiB free there mounts a tmpfs of its own on the directory, unless the directory holds a live
process's fence. It unmounts that when it removes the directory.

We did not move the default to `/run`, because a supervisor and a daemon of different releases must agree on the path. And the tmpfs is
not always mounted, because a service with systemd's `PrivateDevices=`, such as Dovecot, would not see it.

## Test

The case U10 in `testing/reproductions` fails without the fix, and passes with it.

## Cost

The fix is partial. A user who fills `/dev/shm` in the moments after the check, or takes all its inodes, still makes that start fail.
`known_bug_a_node_starts_although_users_have_taken_every_inode_of_dev_shm` shows that. Setting `runtime_dir` remains the complete remedy.

## Attack

A second engineer read the fix, and found nothing.
