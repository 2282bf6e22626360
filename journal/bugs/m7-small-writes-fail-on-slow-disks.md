# M7. Small writes failed when every disk was slow

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

The review of the mount gave five nodes disks of 12 MiB/s, and 40 writers of 1 MiB. Between 5 and 30 calls of small deliveries failed in each run (case M7).

## Cause

- A checkpoint paced only what was dirty when it began. Digestion went on writing to the same segment, and the final `fdatasync` sent all that at once. The journal's flush waited behind it for seconds.
- While large writes were held back, commits were quick, so they no longer counted as slow. When a checkpoint freed space, every volume let in 4 MiB at once.
- A large write could enter the stream after 3 s, and so had only 0.8 s for its commit. Its timeout ended its node's session, which failed the small changes in flight too.

## Fix

- Digestion waits for a sync to end once it has written 1 MiB during it.
- The small window also applies at a pressure of 0.85 or more.
- A change that is due gets until 4.4 s after its system call may have begun, if the primary is still answering.

The review's trial patch also let calls wait for up to 30 s. That was left out, since it broke promise 5 beside unreachable lease holders.

Large writes that the disks cannot take within 3 s still fail, and change nothing. A small call still fails if a journal stays full for 3.6 s, or if its commit takes over 4.4 s. `known_bug_a_small_write_outlasts_a_journal…` shows the former.

## Test

`digestion_adds_little_to_a_segment…`, `slow_disks_get_no_flood…` and `a_write_whose_commit_is_late…`, one for each cause.
With the first fix alone, case M7 failed in two runs of four. With all three it passed three runs of three, in which the longest small call took 1.3 to 2.9 s, and 59 to 78 large writes failed. Its verdict depends on the machine's speed, so it is now `timed`.

## Cost

Digestion pauses during each sync of the segments. A change whose messages are lost while the primary is heard fails after 4.4 s, where it took 3.8 s.

## Attack

A review ran case M7 once on a busy machine. None of 13,179 small calls failed, and the longest took 1.6 s. Of 656 large calls, 41 failed.
The audit also passed with every disk held to 300 or 400 requests a second, while first one server and then all lost power. Its longest call took 3.9 s.

## A failed attempt at the rest

We let a small change wait for room for 500 ms longer. The expected failure then passed, but such a change has only a quarter of a second left for its commit. In a directed run, room came after 3.9 s and the
replicas' acknowledgements took another 0.7 s. The write timed out in doubt, which ended its node's session, fenced its writer, and failed another process's write. Without the change that one write fails, having
changed nothing, and all others succeed. A journal stays full when the disks are slow, which is also when commits are late, so we left it out.
