# After a daemon's crash, a removed file that nobody has open is not freed

Found by a review of the mount and the library.

## How it showed

16 processes opened and closed files on the bare mount, while their node's daemon was killed and started. The processes were then ended, and the files removed.
After 12 such rounds, up to 18 files still counted against the quota, and one more restart of the daemon did not free them. No data is lost.

## Cause

The engine records an open's handle for the next daemon before the kernel has the reply. If the daemon dies in between, the kernel sends the request again and gets a new handle, so nothing ever closes the first.

## Fix

At version 2, the recovery table keeps the id of each open's request beside its handle. When that request is repeated, the next daemon closes the first handle (`undo_open`).

**What remains.** The handle stays until the node is restarted if the request never reaches the next daemon's engine, as when its caller is killed meanwhile, or the supervisor fails the call. [The table for `ETXTBSY`](text-busy-after-a-crash.md) has the same gap.
`known_bug_an_open_that_fails_after…` shows it.

## Test

`an_open_whose_reply_is_lost_with_a_daemon_does_not_keep_its_file`, in the engine's directed tests, fails without the fix. `an_open_whose_reply_is_lost_is_repeated_with_a_new_handle` tests the mount's part.

## Cost

The recovery table has one more kind of entry in version 2. A daemon keeps the ids of the files that were open at its start.

## Attack

An independent review killed the daemons of four nodes 24 times, under 16 processes that opened 40 files about 160,000 times, four of them under the library. No `open` failed, and the descriptors that were still held could read their files after those had been removed. Once they were closed, every file was freed.
When the kills came so fast that the supervisor failed the waiting calls, eight files were not freed, which fits what remains above.

## An open that fails without a daemon (M14)

Whoever fails an open that a daemon had read now lists its request in the runtime directory, and the next daemon closes that request's handle, in the engine and in the table for `ETXTBSY`.
Each entry has the time of the refusal, because a later mount uses the same ids, and a supervisor of 0.4 would not remove the list. Such a supervisor lists nothing either, so the fix needs the restart that ends an upgrade.
A killed caller needs no entry, since the kernel keeps a request that has been read until it has its reply.

`opens_that_fail_while_their_daemon_is_down_keep_no_space` fails without the fix.
