# S8. A candidate won with a vote from an older membership

A model of a design for surviving a second fault found this, and it was then seen in the code of 44dbb9e9. It lost confirmed writes.

## How it showed

A is the primary, and is replacing C with D. Only A and D have the joint membership when A's daemon restarts.

1. A and B both claim epoch 2, because the map is restored between their claims.
2. D votes for A, which is not enough under the joint membership. C votes for B, which is enough under the old one.
3. B replaces C with D, and confirms writes.
4. D answers A's next request with the new membership. A counted D's vote under that one, and won epoch 2 as well.

Two streams then used the same positions. D noticed that by the epoch's id, and took itself for a fork, so the volume stopped.
If D lost its disk, A admitted it, and they went on without B's writes. All of this has to fit into one candidacy, which lasts 0.75 to 6 s after the promises end.

## The cause

`learn_membership` deposed a candidate only if the new membership left it out. Two quorums overlap only if their memberships are
neighbours, and A's votes had been asked for under another.

## The fix

A candidate that learns any newer membership resigns, as a primary does.

Only a membership of the candidate's own epoch is dangerous, and we could have kept the votes for older ones. That needs an argument of its own, and saves little.
The pre-votes have already exchanged the memberships, so a candidate rarely learns one. When it does, the election starts again after 0.4 s.

## The tests

- `a_candidate_does_not_win_with_a_vote_that_it_got_under_an_older_membership` plays the history on the real core. Without the fix, the oracle reports that a committed record was lost.
- The model had no memberships, and so could not see this. The new one, `membership`, has joint consensus and a map that forgets claims. With the old rule it finds two primaries of one epoch in 15 steps.

An independent test killed the primary of five real nodes 10 to 500 ms into a move with a rebuild, beside a writer, 14 times with each build.
The longest gap was 3.04 s with the fix and 3.05 s without, and none of 8,143 confirmed files was lost. It did not restore etcd, so the history itself has run only in the core and the model.
