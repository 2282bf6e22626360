# RT2. `ok-to-stop` said yes although the remaining copies could not reach each other

Found by the independent test of the operator's tools at a3776512.

## How it showed

The link between a volume's two replicas was cut. `ok-to-stop` let the primary stop, and the volume went down.

## Cause

The command went by the primary's view. Replicas send each other nothing until a takeover.

## Fix

A node that is surveyed probes the other copies of its volumes, and its next summary names those that have not answered. `ok-to-stop` surveys at least twice, and refuses if two remaining copies miss each other for 2 s.
The probe is an old message, so one upgraded node of the two is enough. `status --cluster` does not report such a link.

## Cost

`ok-to-stop` takes 0.2 s and one survey longer. Each survey costs a node one small message to each of its peers.

## Test

Case RT2.
