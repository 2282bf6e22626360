# SY2, SY3 and SR5. A promotion finished a drill, forgot holds, and passed over empty volumes

Found by an independent check.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| SY2 | After an interrupted drill, `promote` exited with 0, and had 4 of 15 messages. | Open volumes counted as done, whoever had opened them. | [The kind is stored](../promotion.md), and cannot change once a volume may be open. |
| SY3 | Until its first backup, a promoted volume let held mail be erased or expunged for good. | Only a backup gave the trash its mark. | Each volume gets the mark before it opens. If the holds cannot be read, all count as held. For `--as-is`, [the follower keeps the mark](sa1-erasures-trust-a-date.md). |
| SR5 | A volume could be writable and empty, with only a warning. | Nothing compared the volumes with the repository. | A volume that has a backup but has been given none fails the promotion, before the takeover. |

Three smaller faults went with them. A volume without a primary blocked even `--as-is`. A volume that was just being removed failed the promotion. And a second run named no backups.

## Test

The tests of `standby::promotion`, and cases SY3a and SY3b.

## Attack

An independent check added and removed holds between backups. The marks [followed neither](sa1-erasures-trust-a-date.md).
