# SY4 and KN23. Erased mail stayed in a standby's trash, and among the files that it had set aside

Found by an independent check.

## How it showed

A drill removed a home, and the first cluster later erased it. After the promotion, `undelete` brought back 10 of 10 messages. The way back kept erased mail too, which the manual admitted.

## Cause

An erasure reached a standby only as a change to a backup, and no backup describes those two places.

## Fix

| option | verdict |
| --- | --- |
| Have `--discard` empty the trash | Done for what the drill has removed, unless the volume is held. But it misses `--set-aside` and the way back. |
| Empty the trash at each erasure | It destroys other users' expunged mail, which may be held and in no backup. |
| **Walk both places by the erasures' pseudonyms** | Chosen. The follower does so before it removes the directories that lead there, and again once it has set files aside. |

A path can be used again, so an erasure covers only what was removed or [last changed](sa1-erasures-trust-a-date.md) before it. A file in the trash stays if a process keeps it open for 30 s, and a warning says so.

The same check suspected two losses in `--discard`, which case SY10 and case KN23 now cover. The end of a drill destroyed what the way back had set aside. And the only way to drop one volume's own files dropped
those of all. `--discard` now spares those directories, unless it is given that volume's path. It is refused for held mail that is not a drill's.
It also made a volume forget its last backup, so that a repository which had gone back was applied. The volume now keeps that, and is `incomplete` until it has compared.

## Test

Cases SY4, KN23 and SY10, and the end of `a_standby_keeps_its_mail_through_wrong_commands_a_failed_promotion_and_an_older_repository`.

## Attack

An independent check used erased paths again, gave mail other dates, and kept a file open. Each [broke the fix](sa1-erasures-trust-a-date.md), and the first lost mail.
