# AU2, and two other runs of the audit that broke a time limit

Found by the independent audit at 1156deb3. We replayed the stretch of each plan alone, with the plan's clients, on a busy machine.

## A takeover that was 3 s late (AU2)

    3.00 on 5 admin volume move /mnt/emberfs/v5 --to 1; 3.10 pause 5; 3.60 pause 2; 9.00 resume 5; 9.60 resume 2

In seed 917303 no fsync returned until 2.99 s after the lease's end. One replay was on time. In the engine it is 2.98 s late whenever the primary is lost between the two steps below.

A handover first records which nodes have callbacks, and then releases the lease. The next primary waits a term for each recorded node that does not answer, since a callback may outlast a released lease.
Here the lease was never released. It ran out, and every callback with it, so the second wait was needless.

At first we thought that the winner of an election cannot tell that. A voter may hear of a release after its pre-vote, and a primary that has never served releases its lease as unplanned.
To skip the wait after every unplanned election would therefore allow stale reads.

But a vote already carries any release that its voter knows of, and a voter forgets one only when a later epoch is won. So the winner now skips the wait if its epoch directly follows the last primary's,
no vote has a release, and it has followed that primary for a term, in which any earlier lease has ended. No message changed, and the fix costs nothing.
The wait remains if the election needed a second epoch, or if the winner has just restarted. The audit's plan was not run again.

`a_takeover_after_an_unfinished_handover_does_not_wait_for_a_second_lost_node` was the expected failure, and `a_takeover_does_not_wait_for_the_callbacks_of_a_second_lost_node` is its control.

## Calls of 5.6 s in a reload without etcd

    3.00 cut 1 2; 3.40 on 1 reload; 5.20 heal; 5.90 cut servers etcd; 10.10 heal

This is seed 917308. The cut puts the stop off until etcd has gone. The daemon then takes no calls for 2 s while its handovers fail, and its volumes need an election, which waits for etcd.

| replayed on | the longest call |
| --- | --- |
| 1156deb3 | 5.89 s. 32 calls took over 5 s, and none got `EIO`. |
| the code with the fix of CO3 | 4.41 s. The calls got `EIO` at their deadline. |

So at 1156deb3 the new daemon lost track of the wait. It waited 1 s for the map there, and now waits 0.4 s. We did not isolate which change has cured it.
In the second replay, 19 reads also failed at once in the half second before the election ended, which the audit counts against `available`.

## Calls of 6.5 s in two reloads of deaf nodes

    3.00 oneway 2,3,4,5 1; 3.30 on 1 reload; 5.90 heal; 6.10 oneway 1,2,3,4 5; 6.40 on 5 reload; 10.30 heal

This is seed 917304. It did not repeat in one replay, whose longest call took 4.85 s, so we have only the first run's timeline.
Its slow `open` began as node 1 went deaf, and ended with the takeover from node 5. So it waited out two faults in turn, which fits Y11. The renames were on the bare mount, and fit Y6. Neither is shown.
