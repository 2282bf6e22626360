# PC4. A second `follow` did not reach running followers

Found by an independent check.

## How it showed

With the same URL and another endpoint, the followers stayed with the old store. `promote` took the new one over, and exited with 0 with 5 of 10 messages. If the old store was dead, it waited for minutes.

## Cause

A follower read the variables once.

## Fix

A thread of the follower reads them every 5 s, and ends the process if they have changed, even during a request. The follower also reads them before it carries out a promotion's order.

## Test

Cases PC4a and PC4b.

## Cost

One read of the root volume's entry for each volume every 5 s.
