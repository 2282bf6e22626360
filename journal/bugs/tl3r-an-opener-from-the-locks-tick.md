# TL3r. A script that had closed its lock's file got a needless error

A shell opens a file, has a child lock it, and closes it. When the lock was lost later, the shell's next change failed with `EIO`, if it had been started within about 10 ms of the lock.
Case TL3i showed that in one full run, and then in 8 of 72 runs side by side. Nothing was lost.

**The cause.** Since [every closer is a head](tl3n-every-closer-is-a-head.md), a closer whose parent is no head stays a member if it is younger than the lock. The kernel dates a birth only to a tick of 10 ms,
and a tie counts as younger.

**The fix.** A file is opened before it is locked, so its opener is older than the lock whatever the clock says. A head now records that it is the opener, in the recovery table too.

The shapes for other strangers sleep for 50 ms before they lock. The same sleep would have made this case pass, and left quick scripts with the error.

**Tests.** `an_opener_that_has_closed_is_no_member…`, and case TL3i, which is unchanged.

## What the attack on it found

A reviewer ran 63 more families on the release programs. One shape escaped: an opener that still has the file when the lock passes on, and closes it while its node is cut off from the lock's volume (TL3s).
Older openers escaped before this fix too. Those from the lock's own tick had been caught by the tie in three tries of six, and now never are. [It has its own page](tl3s-a-sharer-that-leaves-late.md).

Two audits of 80 s ran on that build, at a load average of 75. With a trusted clock, seed 9130007 passed. With an untrusted one, seed 9130008 lost nothing, but broke `available`:
one writer on the bare mount got two errors on a healthy volume, across consecutive cuts. That resembles J15b, and was not traced.
