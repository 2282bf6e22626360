# A restore of the whole cluster loses the top directory's mode, group and attributes

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it. After `volume set-top --mode 750 --gid 9`, a restore into a new cluster gave a top directory of root's with mode 755, which every local user could enter.
The directories above volumes also lost their extended attributes. The command succeeded.

## Cause

A directory cannot change once it has a volume below it. Before the restore created the volumes, it gave those directories the attributes that each volume had recorded when it was made. Those include no
later `set-top`, and no extended attributes. The true ones were then refused with `EBUSY`, which the restore ignored.

## Fix

The restore first reads each such directory from the backup that holds it. The owner and mode come from there, unless that backup is older than the youngest volume below the directory. A directory that refuses its
attributes is compared with them, and a difference fails the restore once every file is in place. That happens if the volumes were created beforehand.

If the root volume has no backup from after a `set-top`, the setting is not restored, like any other change since the last backup.

## Test

`the_directories_above_volumes_are_restored_with_their_attributes_or_the_restore_fails`.

## Cost

A few lookups for each directory above a volume. A restore into volumes that were created beforehand now fails if the directories above them differ from the backup's.

## Attack

A second review restored nested volumes below directories with sticky and setgid bits, mode 500 and extended attributes, after a `set-top`. The result was the same as the original in a new cluster, and with `--overwrite` in both clusters.

One case got worse. An accepted loss took the `chown` and `chmod` of a directory above a volume, so the map and the directory's own volume disagreed. `stat` showed the map's owner and mode 700. The restore now preferred the volume's, and gave root and 755.
