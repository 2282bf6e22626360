# Simulating a process's life

**The problem.** The simulator's workers each kept to themselves. Nothing forked, shared a descriptor, made a lock file or crossed a junction, and
it never called 49 of the 98 engine methods that the daemon did. So each fix of the fences was checked by one script, and each left the next bug:
TL3, XF1 to XF3, YL1 to YL3, ZF1 and ZF2.

**What was built** is `testing/sim/src/programs`, run by `emberfs-sim --forking`.

- A model of the kernel's tables: processes, orphans, 32 pids that are soon reused, open file descriptions, descriptors in sockets, and the mark that `su` resets.
  A close is a `FLUSH` and perhaps a `RELEASE`. An exit drops all descriptors at once, and then closes them one by one. A daemon hears only of the exits that it watches.
- Programs that draw each system call at random. Each seed draws the weights, the kinds and number of locks, and what a child closes.
- *Rivals*, which try the locks that are held on other nodes. Their success is the only evidence that a lock has passed on.
- An oracle that sees only system calls and the final logs. A change has landed after time T if it began after T, or follows in its log a record that did.

`tests/inputs.rs` fails if the daemon gives the engine a kind of input that the simulator does not. It lists the 27 that are left.

## On the engine of heirs and lenders

Release 0.5's engine was run with the same programs, and each late change was classed by how its writer was tied to the lock. Nothing was aimed at a known bug.
Seeds 0 to 3,999 had 715,488 forks, 874,594 passed descriptors and 10,334 lost locks. 687 of them had a late change, nearly all TL3f or TL3g.

Seeds 4,000 to 7,190 were then added. These are the seeds in which a write through the holder's own descriptor landed, which that release promised to stop. Seed 5743 is one more, which was not read.

| the holder | bug | seeds |
| --- | --- | --- |
| It was sent the lock, and still has it. | ZF2 | 643, 3685, 3831, 7147 |
| It shares a lock that another took, and exits after the loss. | YL1 | 6530, and 348 of an earlier workload |
| It took the lock, and exits after that has passed on, while its node is still in doubt. | not known before | 1765, 3176, 3434, 4261, 4691 |


The traces of seeds 643 and 6530 were read. In the first, a process is inspected, and is then sent the lock. Its child closes that, and writes through the parent's descriptor in another volume.
The engine's interface has changed since, so these seeds cannot be run again on this tree.

## What it took to find them

| workload | seeds | lost locks in a seed | ZF2 |
| --- | ---: | ---: | ---: |
| The usual workers beside the programs, and rivals that try any lock | 200 | 1.0 | 0 |
| No workers, and rivals that try only held locks | 500 | 1.4 | 0 |
| Six locks of each kind, longer rests and more faults | 3,300 | 2.9 | 0 |
| One to six locks of each kind, and two faults in three on a holder's node | 4,000 | 2.6 | 2 |

The wrong guess was that more locks would find more. ZF2 needs a stale inspection, and every new lock in the volume had the lender inspected again. So a busy node hid the bug.

## The oracle's own mistakes

Each of these was first reported as a bug of the engine.

- A sharer that has itself closed or unlocked the file knows that it has no lock.
- A process gets one error for a lost lock, even if it is sent that lock afterwards.
- A node cannot tell when a descriptor arrived, so it counts the receiver's children from the time of the lock.
- A marked orphan passes for its holder's own child. That frees one that is born after the holder's error, and fences an elder child's orphan that is born under the lock.

With workers that rest for a second, the history's checker called a second error on a failed descriptor needless, although that descriptor fails for good. The scenario has no workers now, and the checker is unchanged.

## On families

[The attack on families](checks/lock-families.md) has what the simulator found in their first version. On their second version, 4 of 3,000 seeds failed. Three were the last mistake above, or a slip in the oracle's records, and in one a parent ran `su` after it had forked,
which makes its child look like an orphan. Only a process without children runs `su` now.
Two bugs can be planted in the daemon's view of `/proc`, and the tests require the oracle to find each: no parents, and births that are dated too late.
The second shows only in a process that makes no call throughout an outage, which counts as 8 s at least, while a program rests for 8 s at most. After one shift of the traces, seven minutes on one core did not find it.
That test now has one brief fault and longer rests, which found it in one of 120 seeds, and it searches on all cores.

Not modelled: threads, `exec`, a process that is killed in the middle of a call, downgrades and ranges, the end of a mount, and the library's upgrade of a descriptor.

## A fault that does nothing

`Trouble::DamagedBlock` and `Misreads` pick inodes 2 to 23, but inode numbers now start at 2^20. So they damage no file. With the range moved, seeds 0 to 999 of the default scenario still passed.
The change is not made yet, since it gives every named seed with such a fault another run. The faults that damage blocks on several copies are not affected.

## After the merge

The test's 400 seeds passed on the commit that added them, and seed 152 failed a few commits later, since any change to the engine's messages gives a seed another run. It was a real loss: a process is sent a lost `flock`, forks, and closes it before any inspection.
Seed 882 showed the same with the closes in the other order. An earlier sweep had one failure of that shape, in which the process had left just before the loss. Excusing it without asking what happens just after was a mistake.

With both orders fixed, 2 of seeds 2,000 to 3,999 failed: 2625 and 2844. In each the daemon crashed again within 0.4 s of its restart, after the taker had had its error, and the taker's descendants then wrote.
At such a rate, 400 seeds will fail about one time in three that the traces change, until the cause is fixed.
