# TL3s. A sharer that closed in a partial cut was not fenced

A shell opens a file, and its child locks it. Their node is cut off from that volume alone, and the lock passes on. The shell closes the file, and writes to another volume.
Both calls succeeded, and the write landed on the next holder's record. The attack on [TL3r](tl3r-an-opener-from-the-locks-tick.md) found it.

**The cause.** A close ended a head's part whenever it came. Only the taker stayed a member. So what counted was who had the file when the node *learned* of the loss, and not when the loss happened.
A second shape had the same cause: a sharer that was older than the lock, and closed a lost lock's file before a search had seen it.

**The rule.** A head that lets go while its lock is lost or in doubt stays a member. It records the time, in the recovery table too. A renewal that reaches past that time shows that the lock was still held, and frees it.

**The attack found a gap.** A guest whose clock has skipped a pause does not know that its lock is in doubt. We had argued that its close might as well have come before the pause, but the closer may have seen the world since.
So for a guest every close is in doubt, until a renewal that was sent after it has been answered. That renewal also rewrites the head's entry, or a crash would fence all who had ever closed the file.
The attack's 128 other families held, under a cut, a partial cut and a crash.

| option | verdict |
| --- | --- |
| Do not end the part at such a close | After an outage that the lock survives, the head and all its later children would be members for good. |
| Compare the end of the part with the session, and store nothing | The next daemon has no session, and would fence every script that had ever closed the file. |
| Fence whoever closes a lost lock's file | A told holder's later children close it as they start their programs. They must go free, so a closer that may be one is judged by its ancestors. |

**What it costs.** In a guest, a sharer that closed less than a renewal before the fault gets one needless error.

**A wrong guess.** A test's lock seemed to be lost only if somebody closed the file in the outage. It was lost either way, but without the close the child that we asked was no member.

**Tests.** Case TL3s has four shapes, which FA1 to FA4 run too. `directed/families.rs` has three tests that failed without the fix, and two that fail if a renewal frees nobody.

**Version 5 was frozen without that time.** From version 6 it follows the head's entry. If it is missing, the head counts as having left in doubt, until a renewal shows otherwise.
