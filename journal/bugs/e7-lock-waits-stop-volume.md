# E7. 4,096 waits for a lock stop a volume on that node

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

One process with 4,096 waiting threads made another user's write fail with `EIO`. The holder's unlock timed out too, which ended the
session and fenced every lock holder of the node.

## Cause

Each wait holds one of the session's 4,096 slots in the reply cache, for any length of time. With none free, every change stayed queued.

## Fix

Waits may have three quarters of the slots, and each user half of what the others' waits leave of those. A further wait gets `ENOLCK`.
The library first repeats such a wait through the mount.

A dozen user ids could still use up those shares, and so deny everybody else a wait. So a wait that finds no slot now polls for its lock instead, unless its user has 16 waits already, or 128 others poll.

## Test

`locks::one_users_waits_for_locks_stop_neither_changes_nor_other_users_waits`. The review's case E7 passes. `locks::a_dozen_user_ids_do_not_deny_another_user_its_wait_for_a_lock` tests the polling.

## Cost

One user can have 1,536 waits in one volume on one node, and fewer beside others. A wait that polls has no place in the order of arrival, so a busy lock can pass it over, and no deadlock through it is reported.
It asks every 100 ms, or less often beside over five others, and at worst every 2.6 s.

Somebody with about twenty user ids can still deny waits to the rest, but not changes, unlocks or locks that do not wait (`locks::known_bug_two_dozen_user_ids…`).
We keep that bound, because every reply goes through all the waits that poll.

## Attack

A second review read the fix, and found nothing. A review attacked the polling on real nodes. Case E7 passed. With nine users waiting, five processes kept a counter under a lock, and lost no update.

As the polling was first made, about a hundred such waits stopped the volume on their node. The daemon used a whole core from the eleventh user on. With 14 users, another user's `touch` took 11 to 12 s in three runs of three, and 0.2 s before waits could poll.
By reading, each poll goes through all the route's waits several times.

## Repair

A profile showed another cause. At each tick and each reply, the route compared every wait that polls with all 3,072 sent calls (`follows_raced_request`), even if its poll was not due. Such a wait is now passed over first.
Besides, a route makes only about 50 polls a second, not 500, and at most 128 of its waits poll. Those two limits alone were not enough, and left the daemon at a whole core.

The review's script is the timed case E7b. Its `touch` took 10.5 s without the repair, and 0.2 s with it. With 30 users it also took 0.2 s, and the shard used 29% of a core.
`locks::waits_that_poll_are_few_and_ask_seldom_however_many_users_wait` tests the two limits, and failed without them.

## Attack on the repair

A second review reran the script with 14 users on real nodes. The `touch` took 0.2 s, and the bystander kept its lock. Beyond that the repair was only read, and nothing was found.

## An attempt at what remains

We let each user's first wait poll, however many others do. The expected failure then passed, and so did the other tests of locks. But nothing bounded the waits that poll any more, and one person can have 65,536 user ids from `/etc/subuid`.
Every reply goes through all those waits. This is the processor time of another user's `fsync` in the directed rig, beside 24 users who wait as much as they may:

| further users, with one wait each | 0 | 1,000 | 10,000 |
| --- | --- | --- | --- |
| time for each call, µs | 120 | 220 | 1,200 |

So a refusal of waits would have become a way to slow down every call of the shard, and we did not keep it. A higher bound would only raise the number of ids that is needed.
A fix must either keep those waits out of the route's queue, or charge all of one person's ids to one share, which the engine cannot tell.
