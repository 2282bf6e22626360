# The fleet, after the work on speed

## The questions

One machine cannot give many servers a whole load each, and [its stand-in](../../scripts/crowded) has only one crowded server.

1. On twelve servers, halfway through the work: do the stand-in's gains carry over, and what uses the processors of a real server?
2. On twelve again: is [one connection for each peer](../trailing-replicas.md) better than one for each shard, where packets are dear?
3. On 24, as in [the first check](24-machines.md): does the median server carry its load within twice the floor? At one and a half times what the servers carry, does any call fail, or any volume move twice? Under a load that never stops, do the survivors outlast a site and then a server?
