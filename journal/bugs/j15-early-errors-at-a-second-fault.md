# J15. Calls failed early when a second fault followed a first

Found by the audit's `random-plan 1715 120 all` at 447e5fa2, which broke `available` five times. Three causes stay open.

## How it showed, and the causes

In each, a node was lost within 0.3 s of the end of the wait for another. A timeout comes 4.4 s after the start that the node has assumed, so the tapes show whose wait a call was charged for.
The logs do not name the rule that did it. We inferred that from the code.

| the call | failed after | cause | now |
| --- | --- | --- | --- |
| an append | 1.6 s | It came 130 ms after its own thread's slow append, and the search for sleepers did not clear it (Y8). | narrowed |
| an exchange | 2.2 s | It held the mount's lock for renames, for which a rename of 4.4 s was waiting. | J15c |
| an `fallocate` on a real descriptor | 0.8 s | It was charged for a stall that had ended 0.7 s before. Its thread had been using the library, so the mount had not seen it. We did not establish which queue charged it. | J15b |
| an exchange and two creates | 3.9 to 4.2 s for the two that we read | They waited for two lost nodes in turn, and were charged from the call ahead. Their own deadlines would not have saved them. | J15b |
| an `open` | 1.6 s | It had queued for a directory behind an exchange that timed out. The whole queue then failed at once, however young. | fixed, except for changes (J15a) |

## Fix

- In the first 100 ms after a timeout, a queued request that has time left and changes nothing is sent. It fails at the end of those 100 ms, so older calls behind it still end in time.
- The search for sleepers listed the sleeping threads, and then read each one's system call. A thread that had woken in between counted as wanting every lock. So did an `unlink` that waited for its directory.
  Samples of `/proc` in a replay showed both, the first also for the daemon's own flushes. Neither now holds up a file's change.

## What stays open

| id | why |
| --- | --- |
| J15a | A change that is sent and unanswered after 100 ms would fence its process, which is worse than an error that changes nothing. |
| J15b | A thread that was idle and one that slept for a lock send the same request. The kernel keeps no record of when a system call began. |
| J15c | Only the end of the younger rename frees the lock. Either it fails early, or the older takes over 5 s. |

## Cost

The queue behind a timeout can fail 100 ms later.

## Test

`a_lookup_that_has_time_left_is_tried_although_the_call_ahead_has_timed_out` in the engine, and `a_thread_that_has_woken_since_it_was_listed_wants_no_lock` in `fuse`.

We did not repeat the whole plan. Two short plans of such pairs of faults ran on five starved cores, one before the fixes and one after, at different rates. Both broke `available`, and neither showed a loss or a stale read.
The second still had Y8, in a directory, and an append that was killed after about 5.4 s. The first had renames of 6.5 s, and a watcher whose rescan came after 11 s. We traced none of the last three.
