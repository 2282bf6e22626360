# AH5. A peer without etcd refuses a node that has returned

Found by the independent test of the fixes for missing disks, give-ups and histories, at 76abf206.

## How it showed

After `give-up --site`, a primary lost only its path to etcd. A node of that site returned and withdrew the statement. Its writes to the primary's volume failed for all the 30 s tried.

## Cause

Since the fix for CO1, a node bars a peer that its own view of the map has as given up. Only that view lifts the bar.

## Why it is open

No fix was built. Taking the returned node's word would bring CO1 back, since its withdrawal may be older than the give-up that the peer knows.
A sound fix passes the newer entry between peers, with something that orders it against the give-up. That changes the protocol.

## Test

Case AH5 is an expected failure.
