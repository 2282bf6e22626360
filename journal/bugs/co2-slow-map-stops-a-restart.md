# CO2. A slow etcd stopped a restarted daemon

Found by the independent test of the core at 1156deb3.

## How it showed

Each reply of etcd was 400 ms late. After a reload, calls on the node failed for 8 s, and its lock holders were fenced.

## Cause

A daemon used its predecessor's cache of the map only after a call had failed. The listing takes about nineteen calls, and none did.

## Fix

It also uses the cache if it has not listed the map within half a second.

## Test

Cases CO2a and CO2b.
