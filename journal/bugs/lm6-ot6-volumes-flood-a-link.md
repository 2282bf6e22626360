# LM6 and OT6. Many volumes together flooded a link

Found by an independent check of 54397479.

## How it showed

Large writers in 32 volumes made 70% of the small deliveries in other volumes fail. A drain of 24 volumes sent its data over four times.

## Cause

Each volume had its own window. An export also sent its chunks again while they were queued behind other volumes'.

## Fix

[A budget for each link](../link-budgets.md). A chunk is sent again only once those ahead of it have had time to arrive.

## Test

Cases LM6 and OT6, and `senders_take_turns_and_keep_a_link_full…`.

## Cost

See [the price](../link-budgets.md#the-price).
