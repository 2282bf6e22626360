# After a daemon's crash, a program that nobody had open gave `ETXTBSY`

Found by a review of the mount and the library.

## How it showed

Processes opened programs for writing and closed them, while their node's daemon was killed and started. After the fourth kill, one program could not be run on that node any more.

## Cause

Behind [the gate](m5-stale-page-cache.md) the daemon gives `ETXTBSY`, from a table that the invalidator keeps across restarts. An open is entered there before its reply is sent.
If the daemon died in between, the kernel sent the request again and got a new handle, so nothing ever closed the first.

## Fix

Each entry now has the id of its request. If the kernel sends that request again, the new daemon removes the entry (`page_cache/programs.rs`).

**What remains.** The entry stays until the node is restarted if the request never reaches a new daemon. That happens if its caller is killed meanwhile, or if the daemon is down for so long that the supervisor fails the call.
`known_bug_an_open_that_fails_after…` in `fuse/tests/mount/restarts.rs` shows that no later daemon hears of such an open.

## Test

`an_open_whose_reply_was_lost_with_a_daemon…` in `fuse/src/page_cache/mod.rs`. The review's script races with the kill, so it is not among the cases.

## Cost

Two messages between the daemon and the invalidator have one more field. Release 0.2 uses neither.

## Attack

A review killed the daemon 20 times beside 16 processes that kept opening programs for writing, and no program stayed busy, against 11 of 32 before the fix. The first review's script passed in 6 runs of 6. A file that was really open for writing, or running, still gave `ETXTBSY` after every kill.
What remains is easy to reach: with the daemon down for over 3 s, as it is from the third crash in a row, a program stayed busy in 3 of 4 runs.
