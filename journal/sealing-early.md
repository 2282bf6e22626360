# Seal early, vote late

> - **Problem.** With flushes of 200 ms, the first call after a primary's death succeeded after 5.7 s, and ten calls failed first (BJ4). The claim came at 1.85 s, and then nothing happened for a second.
> - **Options.** Vote and commit the no-op record during that second, or only flush the seals.
> - **Decision.** Only the seals. That call now succeeds after 4.5 s, with no error.

A copy that hears of a claim already refuses the old primary. Its seal only makes that refusal durable, so it need not wait for the lease promise. The vote and the win still do.

Voting early would gain more, but has three counterexamples:

- A winner that steps down overwrites its own promise, and the next winner serves during the old lease.
- The wait for an old lease that exists today assumes a dead predecessor, and ends its session at once.
- Admission takes a copy that is still bound by a promise for one that has not voted.

The model has a step `Seal`, which any copy may take at any time. It holds with that, and still fails if a copy votes or wins under a promise.

A copy that restarts between its seal and its vote cannot vote in that epoch, since it has forgotten for whom it sealed. It has to wait a lease term anyway, and by then the candidate has claimed again.

## Figures

Each figure is one run of a build without LTO, on a busy machine.

| | before | early seals | also without the first probe |
| --- | --- | --- | --- |
| BJ4: the first success after the death | 5.7 s, after ten errors | 4.5 s | 4.4 s |
| TC6: writers that fail at a round trip of 240 ms, of 8 | 8 | 8 | 0, 1, 8, 8 |
| the same at 200 ms | | | 0, 0, 1 |

With [the mirror](one-flush.md) too, BJ4 took 3.6 and 3.8 s. At flushes of 300 ms it took 4.4 s, and at 400 calls failed again (case BJ4b). Those runs also had the last column's change, which does next to nothing on loopback.

**So that closed neither bug.** In the last column the winner streams its no-op record at once to a voter whose log ends where its own does. [That was taken later, with a shorter term](short-terms.md).

With it, seed 39 of `changes_of_unknown_outcome_hold_up_no_call_once_there_is_a_primary` once failed. That was the simulator's fault, and any change of timing could show it: a slow closer might rest for 24 s after an error, and a run waited only 20 s for its processes to end. It now waits until a second after such a rest.

## An attack

An independent test made 21 takeovers on real nodes. Between 1.9 and 2.9 s into each, it killed or paused the voter or the candidate, or woke the primary. None of 50,000 reads was stale.
Its build skipped the first probe. It did not rewind a disk between the seal and the vote.
