# UT4. A revoked server still completed a quorum

Found by the independent test of the fix for TC1.

## How it showed

Servers 1 and 2 were cut off together, and 2 was replaced, which revoked it. The two then reached etcd before they reached node 3. They elected a primary and confirmed about 20 messages, which the next election of node 3 and the new 2 dropped.

## Cause

A claim could overtake the watch that brings the revocations. And a node that knew itself revoked went on voting, so 29 messages were also lost when only that node reached etcd.

## Fix

Each swap of a node now also compares the revision of the list of revocations with the last that its watch has passed on. The daemon applies that list before any later event of the map. A node that is revoked drops all messages of its peers.

A separate read of the list would cost a round trip before the swap. Beside the swap it would not be enough, since the watch or another read can show the claim first.

## Cost

After the list has changed, a node's claims wait for its watch.

## Test

Cases UT4a and UT4b, and `a_claim_fails_until_the_watch_has_passed_on_the_latest_revocations`. UT4a is a race, and passed in some runs without the fix.
