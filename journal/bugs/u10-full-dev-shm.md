# U10. Any user can keep a node from starting by filling `/dev/shm`

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

`nobody` kept `/dev/shm` full. After a stop, the node did not start: "cannot open the recovery table: No space left on device".

## Cause

The default runtime directory is in `/dev/shm`, where every user may write.

## Fix

A supervisor that finds less than 40 MiB free there mounts a tmpfs of its own on the directory. It unmounts that when it removes the directory.
If the directory holds a live process's fence, the supervisor first copies the recovery table and the logs' intent files into a tmpfs that is not attached yet, and then attaches it. So no crash can hide the fence.

It does the same if fewer than 256 inodes are free. If there is none even for the directory or its lock, it makes the directory in `/run`, under the same name.
The daemon and the commands look there first.

A user can also fill `/dev/shm` just after that look. If the start then fails for lack of room, the supervisor mounts the tmpfs and starts once more. The daemon tells it so with exit status 73.

We did not move the default to `/run`, because a supervisor and a daemon of different releases must agree on the path. And the tmpfs is
not always mounted, because a service with systemd's `PrivateDevices=`, such as Dovecot, would not see it.

## Test

The case U10 in `testing/reproductions` fails without the fix, and passes with it. So does `a_node_starts_although_users_have_taken_every_inode_of_dev_shm`.
`a_node_starts_although_a_user_fills_dev_shm_just_after_it_has_looked` holds the supervisor at that moment, and takes first the bytes and then the inodes. It failed before the second start was added.
`a_node_starts_and_keeps_a_live_process_fenced_although_dev_shm_is_full` tests the copy, which the first fix did not make. That start failed instead.

## Cost

Setting `runtime_dir` remains the complete remedy. Release 0.2 does not know the directory in `/run`, so a node that uses it must be restarted to go back, not reloaded.

## Attack

A second review read the fix for bytes, and found nothing. The fix for inodes was only read. Its test used the machine's own `/run`, so the directory of its first round served the other two.
Each round now has a `/run` of its own.

A review filled `/dev/shm` at various moments of 40 starts. All 20 succeeded when the bytes were taken, but 2 of 20 failed when the inodes were. **There was no second start if the invalidator was the first to find no room**,
because the supervisor then saw only that its socket had closed. With the supervisor held after its look, that happened whenever exactly one inode was left.

## Repair

An invalidator that cannot make its socket now sends the supervisor the error's number, so that start is made again too. `a_node_starts_although_a_user_fills_dev_shm_just_after_it_has_looked` has a third round, which leaves one inode.
The review's script failed with one inode left before the repair, and now passes with none to seven.

## Attack on the repair

A second review reran that script, and all eight starts succeeded. Beyond that the repair was only read, and nothing was found.

A review ended a node by `SIGTERM`, by killing its supervisor and by killing all its processes, and started it beside a full `/dev/shm`. Each was done three times, of which the first made the copy and the others ran on the new tmpfs.
The node started every time, all 18 holders of lost locks got `EIO`, and a reader under the library saw every later write. No logged write was outstanding in a crash, so the copy of the intent files was only read.
