# E3. A killed lock holder's change lands under the next holder's lock

Found by the review of 3d6dfa5, in its part on the engine.

This page has the design that also fixes [U1](u1-lock-in-another-volume.md).

## How it showed

A lock holder under the library was killed while its change waited for a frozen node's lease. The next holder read the file twice,
and got different contents. It showed with a rename under an `fcntl` lock, with a write under `dovecot-uidlist.lock`, and (E3v) with
a write under a `flock` that the writer had inherited.

## Cause

The kernel closes a killed process's files without waiting for its calls through the library. The route held back only unlocks, only
behind writes of the process that had taken the lock, and only within one volume.

## Fix

The node's shards share one table of *pending changes* (`pending_changes.rs`). A change is in it from its arrival until its outcome is
known. One that times out stays until its session has been replaced, or for two lease terms, by when that session has expired.

An unlock, a downgrade, and the removal or disowning of a lock file are all *releases* (`route/releases.rs`). A release is held while
the table has a change that began while the lock was held, and whose process took the lock, is releasing it, or has *abandoned* the change.
A process abandons its changes when it exits, or closes a descriptor that shares a lock. That covers an inherited `flock`, and a parent
that unlocks after it has killed its child. The daemon checks for such an exit before it hands in a release.

An abandoned change holds only the locks that its process may have relied on: those whose file it has closed since, and those that one of its ancestors took,
opened the descriptor of, or is releasing. The daemon reads a process's ancestors when it first uses the library, or when a change of its own times out. If that
fails, or if the lock's descriptor is older than the daemon, the change holds every lock that was held when it began.

A dying process may also have a change that no engine has yet: in a log that another shard has not read, in admission control, or in a
path that is still being resolved. So a release by a close or an exit first has every shard hand in or decline those (`Output::Drain`).

A held release never times out, because that would end the session and pass the lock on. Its caller is answered after a second.

The review suggested holding a release behind every earlier change of the route. That would let one stalled file delay all of a
volume's locks, so we did not.

A lock that is *taken away*, because its node is unreachable or its daemon has restarted, passes on without a release. A change to the same volume ends
with the same session. [U1](u1-lock-in-another-volume.md) says what stops a change to another volume. A restarted daemon also opens a new session at once in every
volume that has a change in doubt (`exits::a_rename_that_a_crashed_daemon_left_parked_is_not_made_under_the_next_holder`, in the library's tests).

## Test

In the engine's directed tests, `exits::a_killed_holders_rename_is_made_before_its_lock_passes`,
`a_killed_holders_lock_file_stays_until_its_write_is_made` and `an_inherited_flock_outlasts_the_write_of_a_sharer_that_is_killed` fail
without the fix. `a_stalled_change_delays_no_lock_that_it_cannot_have_been_made_under` and `a_lock_is_free_for_whoever_has_seen_its_holder_exit`
guard against holding too much. The review's cases E3 and E3v pass.

## Cost

Each change that waits for its answer takes a node-wide mutex twice. A process under the library that closes a locked file, or exits with
a lock, costs each shard one turn. Neither was measured.

A lock passes later if a change is in doubt: by up to 10 s if that change's primary cannot be reached. The same delay meets the locks of
a killed process's ancestors. Finding them takes one read of `/proc` for each, once for each process under the library. Meanwhile a lock request of the same owner that does not wait gets `EAGAIN`, and a downgrade `ENOLCK`.
No format has changed.

## Attack

A second review killed about 7,000 lock holders on real nodes with no fault, and found nothing. Directed tests found four things.

- A held disowning did not keep an idle session alive, so a lock file that had been held for 30 s passed on. Now any queued call keeps it:
  `a_lock_file_that_was_held_for_long_keeps_its_session_while_its_release_is_held`.
- A process whose held unlock had returned was fenced when the session ended. It is now forgotten as a holder when it is answered:
  `a_process_whose_unlock_has_returned_is_not_fenced_although_the_release_was_held`.
- A held downgrade gave `EAGAIN`. It now gives `ENOLCK`.
- A killed stranger's stalled change delayed unlocks, and failed the removal of a lock file if it timed out. The node now tells a stranger from the holder's descendants:
  `a_killed_strangers_stalled_change_does_not_fail_the_removal_of_a_lock_file` and `a_killed_process_delays_only_the_locks_of_its_ancestors_and_those_that_it_shared`.
  Another review read that repair. It misses a descendant that shares no descriptor with the holder, and had lost its parent before it first used the library. That was not run.

The same review then tried the first three repairs, and found nothing more.

Our own run killed workers for 40 s while a link failed every second and a half, with the lock and the data in different volumes. In 2,033 critical
sections no file changed under its holder, and no call failed. Release 0.2 had three such changes.
