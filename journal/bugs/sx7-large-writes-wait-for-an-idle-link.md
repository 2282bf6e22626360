# SX7. In a burst, large writes waited for a link that was idle

**Found by** `scripts/scorecard`, beside release 0.6. With three nodes on 32 cores, the second of the load's burst had a p99 of 100 to 200 ms, where 0.6 had 6 to 16. No release had the bug.

**Cause.** It came with [the budget of each link](lm6-ot6-volumes-flood-a-link.md). We first suspected the new budgets of the digest thread and of memory, but a build with those and without the link's was quick.

1. A large write takes a place in the link's queue, for 1 MiB, and gave it up only when a batch used it. On a quick link its fragments arrive one by one, and are too little to ask. So the place stayed for 300 ms, and four such places were the whole budget.
2. A write that waited for the link asked again only at its own volume's next commit, or after 10 ms. But other volumes' acknowledgements free the link.

**Fix.** A volume leaves the queue once its replica lacks nothing, unless a write is parked for that place. A parked write asks every millisecond.

| write + fsync, ms; quick builds but for 0.6 | p99 | the worst second's |
| --- | --- | --- |
| only the second fix | 7.7, 7.8, 5.4, 6.3 | 17, 88, 59, 70 |
| in turn with that, no budget at all | 4.9, 2.9, 3.2, 4.6 | 19, 6.6, 9.4, 9.8 |
| **both fixes** | 5.8, 4.0, 3.2 | 13, 6.9, 6.4 |
| in turn with that, release 0.6 | 8.9, 3.4, 5.2 | 23, 7.3, 19 |

In a guest the p99 is now 15, 16 and 23 ms, against 77, 11 and 11 for 0.6.

**Tests.** `a_large_write_whose_fragments_arrive_at_once_keeps_no_place_in_the_queue_for_the_link` and `a_large_write_enters_as_soon_as_other_volumes_have_left_the_link`. The fix has had no independent check.
