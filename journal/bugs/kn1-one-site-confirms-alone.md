# KN1. One site confirmed mail alone while another could have had it

An independent review found it in the rules. Beside a lost site, the thin copy shares a site with a full one. Those two confirmed writes alone
as soon as the third copy was 40 ms away, and nothing said so. The loss of that site would then have cost confirmed mail.

## Cause

A commit waited for the third copy only if that was *in sync* and no straggler. The second condition was [a choice](../thin-copies.md#a-slow-survivor).
The first hid two more cases, since "in sync" means "could take over at once". Every replica of a new primary starts out of sync, and under steady writes
one that is over 100 ms away never gets back in. A copy that was bare, or low on space, was excused too, although it acknowledges records as ever.

## Fix

`commit/two_sites.rs` has a rule of its own, without memory. A commit waits for the third copy unless that is unreachable, unreadable, on a full, slow or hung disk, or lacks a record
that is older than 500 ms and two round trips. Without those round trips a copy that was 400 ms away was excused just after a handover. A replica that has not answered a new primary yet is taken to lack only that primary's records.

The primary reports when it waits for no copy elsewhere, in `status` and `emberfs_volume_one_site`, on which there is an alert. `status` also says when only the primary has the old mail.

## Tests

`every_commit_waits_for_the_other_site_however_far_it_is` and `the_status_says_for_how_long_one_site_confirms_alone`. The first replaces
`a_straggler_in_the_other_site_hands_over_and_then_delays_no_commit`, which demanded the bug.

## Cost

While a site is lost, every fsync of a volume takes the round trip to its third copy. In the first test's virtual time, with round trips of 50, 100, 200 and 400 ms, no commit is quicker than that.
Before, each took under 15 ms. A new primary can wait 500 ms once, for a third copy that answers heartbeats and nothing else.

## What remains

With the third copy out of reach, one site still confirms alone. The only other choice is to stop, which `thin_after_s` offers. An episode between two scrapes raises no alert.

An independent check put the other site 100 ms away, on real nodes. Across a move, a reload, two crashes and a healed cut, none of 215 appends was confirmed sooner. During the cut `status` gave its warning. It found the new tests stricter than the one that they replace.
