# BC2. A daemon that had started from its cache said that it was healthy

Found by the independent test of the fixes for the commands and etcd, at 35dbc12a.

## How it showed

etcd took 800 ms for each reply. Two nodes were reloaded, `ok-to-stop` let the third stop, and calls failed.

## Cause

Since the [fix of CO2](co2-slow-map-stops-a-restart.md), a daemon serves before it has listed the map. It can claim nothing until then, but its status reported only a map that had failed.

## Fix

The status also reports a listing that is late.

## Test

Case BC2.
