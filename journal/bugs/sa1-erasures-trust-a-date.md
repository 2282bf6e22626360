# SA1 to SA8. A standby's erasures trusted a file's date, and `--discard` did not wait for a backup

Found by an independent check of the fixes for SY1 to SY9. SA1 and SA3 came with those, and no release has them.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| SA1 | A home was erased and used again. The way back destroyed 5 of 5 messages that only the old cluster had. | They were dated before the erasure, as IMAP `APPEND` and imports date them. | See below. |
| SA2 | Set-aside mail that was dated in the future survived an erasure. | The same | The same |
| SA3 | `follow --discard` with a new repository emptied the standby before any backup existed. | A volume without a backup is emptied, to end a drill. | It is refused until the volumes with files have backups. |
| SA4 | After `--as-is`, `erase` destroyed a newly held home, and refused one whose hold had gone. | The follower copied the mark from backups, and never released it. | It reads the holds in each round, as a backup does. A volume with files of its own keeps its mark. |
| SA5 | At version 5 a hold did not refuse `--discard` after `--as-is`. | The kind is not stored. | Only `--as-is` leaves no order behind. |
| SA6 | An erased message that was open for 30 s came back with `undelete`. | It stayed in the trash, with no record. | Its name is recorded as erased, as `erase` does for a file with other names. |

## Which files an erasure covers

| option | verdict |
| --- | --- |
| By modification time | Any program sets that. |
| By change time | Setting a single file aside renews it, so that erased mail would stay. |
| By change time, before anything is set aside | A home that was renamed to an erased path would be destroyed before its backup had been fetched. |
| **By change time, and also by modification time if the volume has not met the erasure** | Chosen. It has met its own erasures, and those from before its trash began, which is no earlier than its promotion. |

The rule errs towards keeping. A file that is set aside by itself after its erasure stays if it is dated in the future, or if the trash has lost or missed a later removal.

## Still open

- SA7. The bytes of SA6's file stay until the trash expires. Waiting for it would let any user stop the standby. The follower cannot find it again once its directory has gone, and a list of such files needs a new format.
- SA8. Before `follow`, a standby is an ordinary cluster, so its schedule can claim an empty repository. Nothing tells it from a first cluster that has no mail yet.

## Test

Cases SA1 and SA3 to SA6. SA1 covers SA2.

## Cost

Each follower reads the holds once a minute, and with each backup.
