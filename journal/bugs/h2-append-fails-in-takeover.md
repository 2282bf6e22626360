# H2. An append on a healthy node fails, or kills its program, in every takeover

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

On the bare mount, an `O_APPEND` write to a file that was open for reading gave `EIO` if it began 2 to 3 s after the primary had died. Under `RLIMIT_FSIZE` its program
got `SIGXFSZ`. `descriptors_and_locks_on_other_machines_carry_on_through_a_takeover` failed that way in 4 of 78 runs.

## Cause

Shortly before a node's lease runs out, the invalidator gives each such file a huge size, so that the kernel cannot report an old end of file. The kernel takes an append's
offset from that size before it sends any request.

## Fix

With [the gate](m5-stale-page-cache.md), no size is poisoned at a deadline, so the cause is gone. The rest of this page is about a node that cannot have the gate.

The daemon tells the invalidator which files have a descriptor with `O_APPEND`, and those are not poisoned at a deadline. A file that has been read through a mapping is still
poisoned, because `sendfile` is served from its pages, and an error is better than a wrong answer. Every file is still poisoned when the mount ends.

**This is the narrow fix, and two things remain.** An append still fails in a takeover if its file has such pages, if it uses `RWF_APPEND` on another descriptor, or if it is the first since
`F_SETFL` set the flag or the daemon restarted. And in an outage, a spared file can give its old end to `io_submit`, or to a `sendfile` that begins exactly there. One field holds the size for both uses, so only a hook before
the read can end both ([M5](m5-stale-page-cache.md)).

## Test

`appends_of_any_kind_and_fionread_are_right_late_in_a_takeover` in `promises/gate.rs`, and `an_append_that_begins_as_its_nodes_lease_runs_out_is_made` in `promises/without_gate.rs`. Both of the review's cases pass.
`known_bug_a_file_that_is_open_for_appending_keeps_its_old_end_in_an_outage` and `known_bug_an_append_by_flag_fails_as_its_nodes_lease_runs_out` show what remains.

## Cost

The old end of file described above, which a spared file did not give before. The invalidator's protocol has a new command, which is sent only to an invalidator that asks for it. So
a node that ran 0.2 gets this fix at its next restart, and not at a reload.

## Attack

A second review broke the fix twice. A lock from `SEEK_END` on a spared file was counted from its old size, which reopened [M6](m6-lock-from-poisoned-end.md). And after a restart of the daemon a file stayed spared
when its appender had gone. The invalidator now forgets the appenders when a daemon connects, and the daemon learns of each again from its next write
(`a_file_is_poisoned_again_once_an_appender_from_before_a_restart_has_closed_it`).
