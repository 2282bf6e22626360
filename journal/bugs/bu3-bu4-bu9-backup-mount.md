# BU3, BU4, BU9. `backup mount` showed what it should not

Found by an independent check.

| how it showed | cause | fix |
| --- | --- | --- |
| A stranger read mail although `volume set-top` had shut him out (BU3). | A backup recorded the directories above its volume as of the volume's creation. | It takes the top's owner and mode from the root volume's entry. Earlier backups stay as they are. |
| `cp` copied part of a half-restored Maildir, and succeeded (BU4). | Only a listing looked for the marker, and a lookup passed through. | A lookup looks too, once for each directory that the manifest does not rule out. |
| `sendfile` read an erased message from an open descriptor (BU9). | A splice from cached pages makes no request. | A thread drops the pages of each open file that has been erased, five times a second. That reaches mappings too. |

`FOPEN_DIRECT_IO` was the first idea for BU9. It would give up read-ahead and, on older kernels, shared mappings. The thread's cost is that the mount reads a volume's erasures for as long as a file is open.

The tests are in `testing/system/tests/backup/mounting.rs`: `a_mount_of_a_volume_obeys_a_top…`, `no_path_leads_through_a_half_restored_directory` and `a_mount_follows_new_backups_prunes_and_erasures…`.

## Attack

An independent check closed the top in a cluster of both releases, and backed it up on a node of this one. The mounts of both releases then admitted only the top's group. BU4 and BU9 were only read.
