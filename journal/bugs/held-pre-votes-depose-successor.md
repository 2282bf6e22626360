# A former primary deposed its successor as a cut ended

Found while [making the simulator explain every error](../mending-the-checkers.md).

## How it showed

The simulator found it once it [no longer excused every error](../mending-the-checkers.md), in seed 570602517 with `--spaced`. A primary could receive nothing for 3.3 s, and was replaced in time.
As the cut ended it claimed the next epoch. That deposed the new primary, and the volume was down for another lease term, in which calls failed on healthy nodes.

## Cause

The cut had held messages back, as TCP does. The old primary read one replica's pre-votes first, which were under a second old and so still counted. It claimed at once,
before it had read the other connection, which had the news that the election was over.

## Fix

If the first pre-vote that a copy accepts from a peer is 250 ms old or more, the copy waits 150 ms before it claims, to read what else has arrived.
That was our first fix, and the outage remained whenever the other connection recovered later still. Two more rules end it:

- Such a peer counts towards a claim only once one of its pre-votes echoes a heartbeat that was sent after the first arrived. A peer whose election is over sends none.
  Ignoring old pre-votes altogether would stop all elections on a slow network.
- While a candidate keeps asking for a copy's vote, that copy sends pre-votes only to the candidate. Without this rule, a cut that ended 100 ms before the vote still
  gave the old primary true pre-votes, and its claim arrived just after its successor had won.

Both rules only delay claims, so safety does not rest on them.

## Test

In the replication tests, `a_former_primary_does_not_depose_its_successor_on_pre_votes_that_were_held_back` fails without any fix, and `a_former_primary_whose_connections_recover_apart…` with only the first.
`a_former_primary_that_hears_only_the_voter_again…` ends the cut at 30 different times, and fails without the last rule.

## Cost

Where messages take over 150 ms, a claim can come a round trip and up to 200 ms later. A takeover claims a second before it needs to.
A review measured no change in a takeover's time with up to 200 ms of delay each way. With 300 ms it took 5.1 s instead of 4.8 s, and with 400 ms it took 7.9 s instead of 5.3 s, probably because the first candidacy then times out.
A copy that does not hear a candidate can no longer overtake it, and waits until it has won or given up, as the copies that hear it always did. A voter of release 0.2 does not follow the last rule.

## Attack

In the audit, a review kept a real primary from hearing its replicas nine times, for 2.8 to 4.3 s each. Each cut led to one takeover, within 0.25 s of the lease's end, and no former primary claimed an epoch as its cut ended.
That was before the last two rules. The runs were not repeated without the fix, so they do not show that the pre-votes came in the order that it is for.

A review ran 13 rounds of one-way cuts that changed while an election was under way. The volume was down for 3.0 to 3.2 s in twelve and for 4.0 s in one, against 3.0 to 3.4 s before the last two rules.
With up to 200 ms of delay each way on every link, a takeover took as long as before, and with 350 ms it took 0.5 s longer.
With 400 ms it took 7.9 s instead of 5.3 s in all four runs, which is more than the cost that this page gives.
