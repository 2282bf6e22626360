# TL3n, TL3p and TL3q. Every closer is a head

## How they showed

The simulator's `--forking` seeds 1511 (TL3n) and 1121 (TL3p) each had a descendant of a sharer write after the lock had passed on.
A closer became a [head](../lock-families.md) only if the node knew two things at once: that it had closed the file, and that it had a child. Both were kept in memory.
In TL3n a restart lost one of them. In TL3p no restart was needed: the child's exit took its record away, so its parent looked childless, although an orphaned grandchild had its descriptors.

## The rule

**Whoever closes a lock's open file is a head until that close, and its entry is stored before the close is answered.** That replaces the rules for parents, openers and exiting processes.

We had [twice](tl3i-opener-leaves-a-flock.md) [refused](tl3m-families-across-daemons.md) this, for three reasons. None held.

| objection | answer |
| --- | --- |
| A server with 10,000 workers would use up its user's locks. | The table has 524,288 slots, which we had not looked up. A shard stores up to 32,768 heads. A close writes only its own entry, and a family's heads are sorted. |
| A script's commands would push the taker out of the 16 exited heads. | The taker goes last, and before it whoever has had a child. Otherwise the youngest goes first, since its orphans are the likeliest to bear another's mark. |
| Earlier children bear no mark of the closer's. | They get it when they close the file. The closer itself is no longer marked, which had only hidden its ancestor's mark. |

We also considered storing only the two clues, and counting each closer's parent as a head. The first needs a second kind of entry. The second fences the other children of a subreaper.

A head whose part had ended was allowed one more tick of births. A told holder's script, which closes the file as it starts, then had its first commands fenced. The order of pids now decides there too.

An independent attack ran 1,500 commands under one `flock`, at 1.4 ms each against 1.35 before, and 900 live workers that closed three locks, at 0.2 to 0.6 ms more for each close. Neither cost grew with the count.
Beyond 32,768 heads in a shard, or its user's share of the table, a head is kept only in memory, and the node logs that. TL3n is then back if the daemon restarts.

## Two of TL3h's triggers

- A child whose parent had exited before its close was an orphan without a mark. A closer that is an orphan, or whose parent is no head, now stays a member if it is younger than the lock. At first a mark counted as a parent, and seed 882 then freed an orphan as a later child of its told grandparent. So a process that was started under the lock, was sent it and closed it gets one needless error.
- An ancestor that took a lock of its own hid the holder's mark. Its orphans have that mark in `RLIMIT_RSS`, and it is now read.

What is left needs a mark that `su` does not reset and that needs no capability. A thread's timer slack is the only such number that we found. It has room for about 14 bits before it changes how programs sleep, so strangers would collide, and it would have to be set in every thread.

We tried it by hand. It does survive `su`. But a process without `CAP_SYS_NICE` can neither set nor read another's, and it reads as 0 under a real-time policy. So it would trade one capability for another, mend only the trigger of `su`, and fence strangers that collide.
The kernel's process events would name every parent, but only to a listener in the first pid, user and network namespaces, and not for a time in which no daemon ran. We built neither.

## TL3q: a reload swapped two locks' families

An independent test took two locks on one descriptor, or two lock files, with a child born between them. After a reload each could have the other's time and entry, since the next daemon paired them only by taker and handle.
The child was then in no family, and overwrote the next holder's record in four of eight shapes. They are now paired by their kind and owner too, and in the order in which they were taken. No format has changed.

## The oracle

In seed 1372 a sharer wrote after its own unlock, of a lock that another sharer had already given up. The oracle now counts that unlock, as it did a close.
It also no longer excuses an orphan that has had the lock's descriptor, or that has its holder's mark as its earlier one.

Seeds 0 to 1,599 then passed, and two of the next 1,400 failed. Both are TL3h. In 2335 an orphan under `su` closed the file while no daemon ran, which the oracle now excuses again.
In 2591 an orphan without a mark wrote through a descriptor that the holder's parent had opened. The oracle has always forbidden that, although no node can tell, and we left it so.

## Tests

`directed/families.rs` has a test for each of the three ids, and one for the unmarked orphan. Case TL3q runs on real nodes.

## Heads that found no room

An independent check pointed out that this loses data at any version. A lock whose head finds no room now gets one entry for a head with the default id, which release 0.6 reads as a process that has gone.
The next daemon takes every process that was born under that lock, and before itself, for a [stray](../strays.md). The children of a head that was dropped from the 16 exited ones are strays too. `directed/strays.rs` tests both.
