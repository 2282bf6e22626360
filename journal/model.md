# Two small models, checked in every state

> - **Problem.** The simulator samples schedules, and can miss one that needs four epochs and a lost
>   disk in exactly the right order.
> - **Result.** Small models of the protocols are checked in every state. No property failed in up
>   to 30 million states, and all 24 deliberate flaws were caught.

**Problem.** The simulator samples schedules, and some that matter need four epochs and a lost disk
in just the right order. `crates/model` specifies the volume protocol and the file leases, and
stateright visits every state. They were written from the code, by an independent review.

**Result.** No property fails at any size below. Times are from a busy machine. The rows marked
*test* are part of `make test`, and take 23 s together on two cores. Any row can be run with
`cargo run -p emberfs-model -- ARGUMENTS`.

| arguments | limits | states | |
| --- | --- | --- | --- |
| `commit 3 1 1` | 3 epochs, 1 write, 1 fault | 960,761 | test |
| `commit 2 1 255` | 2 epochs, any number of faults | 160,976 | test |
| `volume 2 1 1` | with the lease and handover | 212,826 | test |
| `volume 2 1 255` | the same, any number of faults | 1,468,590 | 15 s |
| `commit 3 1 255` | 3 epochs, any number of faults | 5,783,438 | 69 s |
| `volume 3 0 255` | the same with the lease, and only the openings as records | 10,009,246 | 65 s |
| `commit 4 1 1` | 4 epochs, 1 fault | 16,355,054 | 89 s |
| `leases 3 0 1 2 1` | one holder with 3 calls, 1 local write, 2 grants an epoch, 1 takeover | 600,128 | test |
| `leases 2 1 1 2 1` | two holders | 1,658,417 | test |
| `leases 2 0 1 2 2` | two takeovers | 45,861 | test |
| `locks 2 1 0 2 1` | two holders, whose calls may be locks | 928,524 | test |
| `leases 3 0 1 2 2` | 3 calls, two takeovers | 1,296,384 | 8 s |
| `leases 4 0 1 2 1` | 4 calls | 30,477,390 | 7 min |

A fault is a restart with the same, an empty or an old disk, a power cut, or a node given up for
good. Pauses, partitions and lost, repeated or late messages are free and unlimited.

**That it can fail.** All 11 planted bugs are caught as variants of a model, and so are 13 more, each
of which removes one rule. The longest is a rival record kept from an old disk: 26 steps, found after
14.8 million states, so that test runs only with `--ignored`. Eleven `sometimes` properties show that
the hard cases are reached, such as two nodes that both believe they lead.

## Keeping it small

There is no bag of messages. An epoch's log stands for every `Append` that its primary sent, and a
node's greatest acknowledgement for all its acknowledgements; either can be acted on at any later
time. Nodes are sorted, so states that differ in who is who are one. Forgetting what nobody can act
on any more, the lease of the last epoch, and faults before the first, took `volume 2 1 1` from
538,546 states to 212,826.

A wrong guess: that a limit on faults keeps the search small. The counter itself multiplies the
states. Three epochs have 4.2 million with two faults, and only 5.8 million with any number.

## What is left out

- **Time.** A term ends whenever the checker likes. That a lease ends no later than its promise is
  assumed, so the arithmetic of drift, and every five-second bound, is the simulator's to check.
- **Progress.** Only safety is checked. Who claims is not modelled: anyone may, at any time.
- **The map** never goes back, and the copies never change. A restored map and the replacement of a
  copy rest on `crates/replication/tests` and the simulator.
- **The journal and the shared area.** A replica takes and flushes in one step, hears the latest
  commit index with each record, and digests at once. An import is a long `Append`.
- **In the lease model**, there is one file, and the stream is what the volume model guarantees. A
  route's part ends with its session. Logged writes, the ledger and who holds a lock are absent; two
  of the faults in [attacks.md](checks/attacks.md) were in just that last part, and one more in the first.

One rule could not be shown to be needed: letting a lock bring the write lease while a backlog is
open broke no property at the size of `locks` above.

Since then a lock can be passed on ahead of the stream, which has a model of its own, and a twelfth
planted bug ([lock-handover.md](lock-handover.md)). On the command line `locks` now includes that, and so has several
times the states of the row above.
