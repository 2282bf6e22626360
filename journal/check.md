# Checking the promises on real nodes

> - **Problem.** The simulator does not run the kernel, libc or the client library, but a promise is
>   kept or broken at a system call.
> - **Options.** A fixed set of busy client processes, or those together with short-lived ones that
>   keep arriving.
> - **Decision.** `emberfs check` records every call of real processes under faults, and checks the
>   history. The short-lived clients raised the number of planted bugs that it catches from six to
>   nine of eleven.

**Problem.** The simulator runs the protocols, but not the kernel, libc, the library, threads or
files, and a promise is kept or broken at a system call. `emberfs check` is the same workload and the
same rules on real processes. [checks-by-promise.md](checks-by-promise.md) lists what each rule is for.

## How it records

Each client is a process, since a process is what gets fenced, and it writes its own tape: a line
before each call and a line after, unbuffered. So whatever is killed, no call is missing, and the last
is in doubt. The same tapes serve on separate machines, where recorders share only their arguments.

Faults are dealt from a shuffled deck, up to three at once and never two that lose a disk. A fifth of
them end within 0.3 s of the lease's end. The seed fixes the faults and each client's choices, but not
the timing, so a failure comes back only by luck and the record is kept instead.

## Can it fail?

`make planted`, then `EMBERFS_PLANT=BUG target/planted/emberfs check`, with the library beside it.
All with seed 1, and one run each.

| planted bug | all 15 faults once | 9 to 24 faults chosen for it | the same, with visitors |
| --- | --- | --- | --- |
| `SkipFlush` | promises 1 to 5 | | |
| `KeepCacheOnRejoin` | promises 1 to 5 | | |
| `SkipRecall` | promises 1 to 5 | | |
| `SkipFence` | promises 1, 3, 4, 5; R6 | | |
| `ApplyResendTwice` | promise 2; R6 | | |
| `ConfirmBeforeReplicating` | missed | promises 1, 3, 5 | promises 1 to 5 |
| `ShowUncommitted` | missed | missed | promises 2 to 5 |
| `SkipLeaseCheck` | missed | missed | promises 1 to 4 |
| `EmptyDiskVotes` | missed | missed | promises 1, 3, 5 |
| `SkipEpochCheck` | missed | missed | missed |
| `MoveLeaseEarly` | missed | missed | missed |

**A wrong guess** was that eight busy clients a node are enough. Within milliseconds of a cut nearly
all are stuck in a call, and nobody is left to be given a wrong answer. *Visitors*, ten short-lived
processes a second on each node, took the count from six bugs to nine. The last two are left to the
simulator, which catches all eleven.

## What it found

No run lost an fsynced write, broke a prefix, or gave a read older than an fsync of its writer's.

1. **A leased write appeared after others had gone without it.** Its node was cut off and the primary
   killed. Another machine fsynced and read the file; when the cut was healed, the write landed. Found
   by holding [file-leases.md](file-leases.md) against the semantics, and shown by a directed test.
   Fixed in `primary/backlogs.rs`. No rule had demanded that a write be seen without an fsync, so now
   one does.
2. **A rename took 5.4 s on a node that was cut off.** The node still heard of the takeover from the
   map, which restarted its deadline, so a call that had queued behind the kernel's rename lock got
   five more seconds. Now only the primary's own voice ends a silence.
3. **An append took 5.08 s behind a hung disk.** The journal was full, and each appender waited its
   4.75 s in turn behind the file's lock. The wait now counts from when the journal filled.
4. **An open took 5.8 s**, after a power cut and then a cut link. Its path crossed two volumes. The
   simulator had just found that a deadline must run from when the primary fell silent, not from the
   request. It has not been seen since that fix, but was not reproduced on purpose.
5. **The library was not being tested at all.** It kept track of eight mounts, and on a machine with
   several clusters left the rest to the kernel without a word. The limit is now 32, and the check
   fails unless the library has served a call.

Twice the semantics promised too much, and we changed them rather than the system:

- A file that has lost its last name gave `ESTALE` to a process that had it open, on a node that had
  been frozen for 5.1 s. Keeping such files for a silent node could keep them for ever. The check
  allows that error only for a read of an unlinked file, on a node stopped or cut off since the open.
- A write through the library returns before its node has seen it, so another machine can miss it
  until an fsync. The new rule showed this in the simulator. The five promises are untouched.

Two new tests were wrong. One expected a directory to be leased while it was still hot. The other took
SQLite's "malformed" for corruption, but SQLite says that of a read that fails with `EIO`, as
injecting one with `strace` on a local disk showed. It is now allowed only on the node that was struck.

## How much was run

On one machine of 32 cores, shared with other work. Three to five nodes, one
to four volumes, journals of 16 MB on disk, and mostly half the clients with the library.

| | before the last two fixes | after |
| --- | --- | --- |
| runs, and their time | 17; 55 minutes | 4; 14 minutes |
| load average | 50 to 60 | up to 187, on 16 cores |
| calls | 4,286,783 | 929,238 |
| of which writes; fsyncs; reads | 1,148,240; 373,430; 1,199,152 | 237,374; 66,011; 262,661 |
| of which failed or cut short | 303,443 | 96,723 |
| each of the 15 kinds of fault | 51 | 9, but 19 of `freeze`, `cut`, `deaf` and `cut-link` |
| rounds; with several faults at once | 388; 249 | 95; 56 |
| clients killed; frozen | 2,356; 1,213 | 488; 271 |
| runs that failed | 3: findings 3 and 4, and the `ESTALE` | 2: see below |

Finding 2 came from a run with a planted bug, and was then reproduced without it. Shorter and earlier
runs, which broke no rule, are not counted.

**Then still open: five seconds on a starved machine.** In each of the two last failures one call ran
over, at 5.003 s and at 5.031 s. A node gives up after 4.9 s, which leaves 100 ms for everything else.
In the first the node's log has it giving up 4.96 s after the call began, and the process ran 42 ms
later; in the second the takeover itself came 0.35 s late. We put both down to the load, without
proof. More slack needs a shorter lease term, since a takeover must fit in before the deadline.

A call may also take over 5 s without breaking the rule, if a second fault begins while it waits. The
check counts those apart. The longest in the runs above was 5.9 s. Both have [since been closed](deadlines.md).

## Not tested here

Separate machines, real etcd and real loss of power: `record` and `verify` are for those, and have been
run only against a cluster on one machine. Changes of membership, damaged disks and clocks that drift
or step are not among the faults. The end of [checks-by-promise.md](checks-by-promise.md) lists the calls
that the workload does not make.
