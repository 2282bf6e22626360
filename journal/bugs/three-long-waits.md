# Three waits of 7 to 8 s

Reviews found each of these. None loses data. The first two have [since been fixed](#later-repairs).

## A daemon that is slow to die

In [the third check of the promises](../checks/promise-check-3.md), a killed daemon could not exit until its hung disk answered, and calls took 8 s. The supervisor and the next daemon count a call's wait from the exit,
unless the old daemon had recorded it as late. A dying daemon records nothing. Like [a frozen daemon](h7b-library-hangs-on-frozen-daemon.md#an-attempt-at-the-calls-that-are-left), this would take a watchdog.

The test is `known_bug_a_daemon_that_is_slow_to_die…`, in `node/restart.rs`. It hangs no disk. It freezes the daemon for 4 s and then kills it, which looks the same to the supervisor.

## A blocking lock across a reload

A blocking `flock` of a free file took 7 s to fail, when a reload met an outage. The next daemon charges other calls for the time that they may have waited for it, but not a blocking request for a lock (`scopes` in `engine/src/stalls.rs`).
It cannot tell such a request from one that has long been waiting for a holder. If it charged both, a reload could end a proper wait with `EIO`.

The test is `known_bug_a_blocking_lock_of_a_free_file…`, in the engine's `directed/deadlines.rs`. The same steps pass with a lock that does not wait.

## A takeover on a slow network

With 400 ms of delay each way, [a takeover took 7.9 s](held-pre-votes-depose-successor.md#cost). A first candidacy ends 750 ms after the later of its claim and the end of its promise, which is less than a round trip.
If the claim is late, the candidate therefore gives up before the votes arrive, and claims another epoch. A longer limit would delay every takeover whose first candidate is stuck.

The test is `known_bug_a_takeover_on_a_slow_network_needs_only_one_claim`, in replication's `scenarios/takeover.rs`.

## Later repairs

The first two are fixed, and their tests are ordinary ones.

A daemon now records the time every 200 ms, even if no call is late, so its supervisor counts from its last sign of life. The supervisor also fails calls once a killed daemon has been silent for 4.4 s,
without waiting for its exit. That is safe because such a daemon never runs again.

We did not do the same beside a daemon that is only frozen. The supervisor can reach the requests that the daemon has read only by having the kernel resend them, and the daemon would still carry them out when it woke.

A blocking request for a lock is now charged for a restart like any other. Any reply from the primary gives it its time again, so a proper wait ends only if the primary is silent too.
