# U2. A late write of an interrupted `volume create` hides fsynced mail

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

The command was killed while its write to etcd was delayed. The operator ran `rmdir`, as advised, made the directory again, and mail was
fsynced in it. Then the write arrived, and an empty volume covered the mail.

## Cause

`rmdir` could undo the closing of the directory, but nothing could call back the write.

## Fix

`rmdir` refuses a closed directory, so an interrupted creation is finished or removed, and never undone. The parent's record of the mount
point says whether the creation has ended, which tells it from a volume that a restored map has lost. `volume create --resume` finishes it
under the same number, so the late write loses its compare-and-swap. `volume remove --destroy-files` writes a removed entry under that number,
with the same effect. If the write arrives first, the parent's primary starts the volume. In each case the top directory gets the
covered directory's owner and mode, which `--resume` used to forget.

## Test

`an_interrupted_creation_is_reported_and_its_late_write_to_the_map_hides_nothing`, in `fleet`. The review's case U2 passes.

## Cost

`rmdir` gives `EBUSY` for such a directory. If the command is killed after its write to the map, the volume gives `EIO` for up to
three seconds more. At version 1 there is no record, so the creation can only be removed, and then begun again.

## Attack

A second review ran 134 creations and removals on four nodes, killing the commands and the daemons at random, and upgraded a cluster of 0.2. No fsynced file was
missing, and nothing stayed pinned. But `volume remove --destroy-files` and a `volume create` inside that volume could both succeed, which left a volume with no parent.
The outer volume's stream now admits only one of the two (`a_volume_is_not_destroyed_while_another_is_being_made_inside_it`).

A third review read that repair, and found nothing.
