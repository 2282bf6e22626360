# ML12. At a volume's quota, one UID was given to two messages, and mail was lost

Found by an independent check of 54397479. [RL7](rl7-dovecot-at-a-quota.md) had taken this for a rough edge.

## How it showed

Clients appended, moved and expunged while the volume went over its quota and back. Some UIDs named two messages. After a longer load, nine messages were missing.

## Cause

When Dovecot cannot append to `dovecot-uidlist`, it logs the error, and still gives the client the UID. The next message gets the same one. A full ext4 did that too, for 1 of 371 UIDs.

**The missing messages are lost, and not overlooked.** We could not look at the first nine, but a load like theirs lost 1 to 3 of about 800 in each of three runs, and those had no file. Dovecot's `mail_log` showed how, for the two that we followed:

    18:51:05 copy from INBOX: box=A, uid=430, subject=m624
    18:51:05 copy from INBOX: box=A, uid=430, subject=m583
    18:51:07 expunge: box=A, uid=430, subject=m583

m624 was never expunged under its own name. The index had one message under that UID, and the list the other's file. On ext4, ten messages were missing in one run, and all still had their files.

## Fix

A `fail_stop` program that holds a lock file is killed in place of getting `EDQUOT` or `ENOSPC`. The engine names the process before it answers, so this covers the library and the mount alike.

| what kills the worker | UIDs with two messages | lost | listings that worked |
| --- | --- | --- | --- |
| nothing | 18 of 2,718 | 1 of 668 | 92% |
| a refused write of `dovecot-uidlist`, by a preloaded shim | 7 of 3,221 | 3 of 934 | 93% |
| one of any `dovecot*` file but the cache, likewise | 0 of 5,621 | 0 of 1,523 | 84% |
| any refusal under a lock file | 0 of 4,145 | 0 of 866 | 83% |

- We did not kill at every refusal. A message's text is written without a lock, so a delivery still gets its 452. A kill there would fail the message's other recipients after their copies were stored.
- We did not let Dovecot's files, or a lock's holder, pass the quota. Any user could then pass it, and it would not help on a full disk.

## Cost

While there is no room, a session ends whenever it must record a change, which can include a `SELECT` or an expunge. An operator must then make room.

## Test

Case ML12a, in which 12 or more of 30 UIDs were given twice before. ML12b is the load above.

## Attack

An independent check deleted mail with no room, with 0.6 and with this release. With `--quota-files` or full disks, Dovecot cannot make its lock file, so nothing is killed, and deleting works as before.
On full disks both releases went on listing the deleted messages. At `--quota-bytes` the cost is higher than "can include" suggests: [MB1](mb1-quota-stops-deleting.md).

ML12a reads the inbox at the quota. Dovecot writes to a folder's log once more, two seconds after its last change, and on a fast machine that could have met the quota. So the case now lets it happen first. It still fails without the fix.

A second check found the case as strict as before. The wait comes before the quota is set, and touches only the inbox, while the UIDs are judged in another folder. It still fails with 0.6.
