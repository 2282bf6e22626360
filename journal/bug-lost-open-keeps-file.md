# After a daemon's crash, a removed file that nobody has open is not freed

Found by a tester of the mount and the library. **This bug is open.**

## How it showed

16 processes opened and closed files on the bare mount, while their node's daemon was killed and started. The processes were then ended, and the files removed.
After 12 such rounds, up to 18 files still counted against the quota, and one more restart of the daemon did not free them. No data is lost.

## Cause

The engine records an open's handle for the next daemon before the kernel has the reply. If the daemon dies in between, the kernel sends the request again and gets a new handle, so nothing ever closes the first.

## Fix

None was tried. The recovery table could keep the id of each open's request, so that the next daemon closes the first handle when that request returns. [The table for `ETXTBSY`](bug-text-busy-after-a-crash.md) now does that.

## Test

`known_bug_an_open_whose_reply_is_lost…` in `fuse/tests/mount/restarts.rs` shows that the first handle is never closed.
