# AH5. A peer without etcd refuses a node that has returned

Found by the independent test of the fixes for missing disks, give-ups and histories, at 76abf206.

## How it showed

After `give-up --site`, a primary lost only its path to etcd. A node of that site returned and withdrew the statement. Its writes to the primary's volume failed for all the 30 s tried.

## Cause

Since the fix for CO1, a node bars a peer that its own view of the map has as given up. Only that view lifts the bar.

## Fix

A node that has lost the map asks its group once a second about the nodes that it bars. It lifts a bar if a peer has a later version of that node's entry, without the give-up.
It then knows what a late watch would have told it. The returned node's own word would bring CO1 back, since its withdrawal may be older than the give-up.

## Cost

Two new messages, at version 4. Until `finalize`, or if no node of the group has heard of the withdrawal, the bar lasts until the map answers.

## Test

Case AH5.
