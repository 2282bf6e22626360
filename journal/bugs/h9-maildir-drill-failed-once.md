# H9. One Maildir drill failed, and its message was not kept

Found by the review of 3d6dfa5, in its part on the project's history.

**Not reproduced.** Two bugs that have been fixed since would each have caused such a failure.

## How it showed

Once, at a load of about 200, the Maildir drill with a partition failed after the cut had healed ([mail.md](../mail.md)). It was not a wait that ran out.

## Cause

It cannot be proved, since the output is lost. After the cut has healed, the drill reads all mail back, and fails on any warning in Dovecot's logs. There are three candidates.

- **T2.** A fenced worker got `ENOENT` instead of `EIO`, and logged that its lock file had been overridden, deleted or recreated. Under [T3's load](t3-expunge-left-its-message.md), we saw five such lines
  in 286 faults on 3d6dfa5, and none in 137 on 7a4827d. Any one of them fails the drill at that point, with no mail lost. We think that this is the most likely.
- **T1.** A delivery that was cut short left its UID to be given again. Dovecot then logs `UIDs not ordered`, which also fails the drill there.
- **The first guess**, that the last reader was killed by the fence on a file that had lost a write. Fewer deliveries after the cut should make that more likely, but 155 runs with one or three did not show it.

## Fix

None of its own. T1 and T2 are fixed.

## Test

The drill now compares UIDs, and a failure prints Dovecot's warnings. We ran `emberfs demo --fault partition` at a low priority on busy cores, with all three Dovecots under the library. No run failed.

| commit | runs | `--messages` |
| --- | --- | --- |
| 3d6dfa5 | 159 | 15 in 4 runs, 3 in 141, and 1 in 14 |
| ad2749f | 18 | 15 in 4 runs, and 1 in 14 |

## Cost

None.

## Attack

There is no fix to attack.
