# A suspect belongs to the family

## The problem

Each round of [lock families](lock-families.md) had mended single shapes, and an independent check then found seven more. Most had one cause: a process that the node could not trace counted as nobody's descendant.
A mark *named* an orphan's ancestor. So a missing, hidden or forged mark, a failed read of `/proc` and the 65th ancestor each set a process free.

## The rule

A process whose true ancestors are unknown is a *stray*, and its line is in the family of every lock that was held at its birth. Marks no longer name ancestors. They only show that a process is not its parent's own child.
That removed the following of marks, the second mark for grandparents, and every way in which one user's mark could change another's record.

The hard part is to know an orphan at all. Linux does not say that a process was adopted, or that its parent is a subreaper.

| who is a stray | verdict |
| --- | --- |
| Every child of init that has no mark | Not built. A Dovecot that systemd had restarted during some script's lock would stop with that lock's volume, and so would the workers of a Dovecot that is a container's first process. |
| The same, unless its control group is another service's | Not built. It helps only under systemd, and not in a container. |
| The same, unless the holder has never reaped a child | Not built. That cannot be read once the holder is dead, which is the usual case. |
| One whose session is neither its parent's nor its own | Built. It needs no mark, but misses an orphan that has called `setsid`, or that shares its reaper's session. |
| One whose mark is not its parent's | Built. `su` resets the mark, and another user's needs `CAP_SYS_RESOURCE`. |
| One that has a flag in `coredump_filter`, and no mark to match | Built. The flag survives `su` and `exec`, and takes only root's right to write a file. It has two bits, which is enough now that it need not name anybody. |

We had earlier given up on a second kind of mark, because no other inherited number has room for an id.

A server that is started under `sudo`, by a shell that once had a lock, has the flag and no mark. All its workers would be strays to each other's locks. So a head's ancestors of that kind are marked with it.

## Unknown is not absent

A look at a process gives what it saw, that the process is gone, or `Unknown`. Only a lack of descriptors or memory gives the last, and no record stores it. Any other failure counts as gone, which makes the process's child a stray.
The inspector repeats a look until it knows. A mark that fails makes every process that is born under the lock a stray. We considered delaying the lock instead, but a close cannot be delayed, and closers are marked too.

## What we got wrong

- We meant to leave one shape open: a holder that is a subreaper, is told of its loss, and then adopts an orphan of an earlier script. It has the same parent and mark as a later child, which is free. A mark now has a generation, which the error advances.
- A head that a family had dropped counted as a stray itself. But it can be older than the lock, so its child must stand for it.
- A flag does not show whether it was given or inherited. On a node without `CAP_SYS_RESOURCE`, a reload made strays of Dovecot's workers, and a script's lost lock killed two (case FA8). From version 6 the recovery table has each such holder's parent.
- In the simulator, a failed mark gave the workers errors, because it dated each of them by its first inspection. They are now older than the programs' locks.

## What it costs

- An orphan gets one needless error if a stranger's lock that was held at its birth is lost, and waits while that lock is in doubt.
- Without `CAP_SYS_RESOURCE` the same goes for all later descendants of another user's holder, and at version 5 for that holder too, after a restart of the daemon.
- A new process costs one more small file in `/proc`, and its first lock two. We have not measured that.

## What is left

Later fixes have narrowed [TL3v](bugs/tl3v-refused-closes.md), and [FB2](bugs/fb1-fb2-orphans.md). This page has them as they were.

A sharer that never made a call has no mark. If both its close and its child's reach no daemon, nothing ties the child to the lock, unless the sharer opened the file or the child is seen to be an orphan ([TL3v](../docs/known-issues.md)).
One fix is left to try: after a mount's end, or a gap in which closes were failed, take every process that was born under a shared lock for a stray. It is not built.
It would give most of a machine's processes an error after each restart of a node that had an old `flock`, and the daemon does not yet learn that closes were failed.

`Host::start` still reads `/proc/PID/stat` on an engine thread, after the recovery table has been full. An exit still scans its shard's locks, and so does each call of a family whose many locks are lost.

## Attack

An independent check tried the change on the real programs, on nodes without `CAP_SYS_RESOURCE`. **No member escaped a node that had the other capabilities. But the price in needless errors is higher than we meant it to be.**

| what it tried | result |
| --- | --- |
| 13 new shapes of member, each with four kinds of lock: `posix_spawn`, nested subreapers, 71 locks, hard limits, a reset filter, a pid namespace | All were fenced after a cut, a cut from one volume, and a crash. |
| The same without `CAP_DAC_OVERRIDE` | Two shapes escaped (FB2, open). The shipped unit restricts no capability. |
| 269 families, through an upgrade from 0.6 by reload, a rollback, and both in turn | Every lock was kept. The only members that escaped are shapes that 0.6 misses, and were born or lost their lock under it. |
| Dovecot as a daemon under a stranger's lock, and through an upgrade, with a cut from that lock's volume | No delivery failed (case FA9). |
| The same, started with `&` by a script, or by a shell that had once had a lock | Every new worker was killed, also after the cut had ended (FB1, open). Under 0.6 the first of those failed no delivery. |
| Dovecot through a second reload at version 5 | Three workers were killed (FB4, open). |
| A server whose parent takes 71 locks later | It stopped with their volume ([FB3](bugs/ax6-many-locks.md), fixed). |

The upgrade's test now stores a head that has left. It fails on the build that could not read 0.6's entry (OW1).

Two fixes were weighed and not built:

- For FB1, an orphan that has no flag could be cleared of every lock whose heads all have theirs. But only its session catches the orphan of a sharer whose closes were failed, and the daemon does not learn of those. That would widen TL3v, which is a loss.
- For FB2, a holder that can be neither marked nor flagged could make a stray of every younger process. On a node that is not root that is every holder, so each lost lock would kill Dovecot's new workers.

It also judged the changed tests:

- **The oracle** now demands a fence for every orphan, which is stricter. Its excuses for strays are wider than the rule: one failed mark excuses all of a node's locks, and no excuse ends.
  A trial excused only the failed mark's own locks, and ended the excuse with any lock that is not shared. It failed one of 3,600 seeds, 13362, which passes without it. Nobody has found out whether that error is within the rule, so the trial is not kept.
  To end the excuse at a shared lock's unlock was wrong: a lost one gains strays until its file is closed.
- **The workers' dates** had been wrong, and the new ones are too, since workers are replaced during a run. They matter only under a lock whose holders could not all be followed. A real worker that is born under such a lock does get the error, and FB1 lists that.
- **48 pids** leave room for the sessions, which keep their leaders' pids. They are still reused within a run.
- **`stranger_orphaned_between_two_locks`** had been born under the other shapes' locks, which now makes it a member. Set up first, it tests what it did before.

It ran 4,800 more `--forking` seeds, 9,000 to 13,799, and had that trial's oracle from 10,200. No member escaped. Seed 10838 fails with either oracle, with `ENFILE` (FB5, open). The seeds from 13,800 to 20,000 were not run.
