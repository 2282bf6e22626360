# CM3. A forgotten node said that it was healthy and ready

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

`status` exited with 0 and `/readyz` gave 200, while every write on the node failed.

## Cause

A node without copies counted as ready until a route had failed. It never looked at its own entry in the map.

## Fix

A forgotten node is unavailable and not ready. The same mistake made a node without copies ready if it was revoked, or too old for the cluster's version.

## Test

Cases CM3a and CM3b. No test covers the other two causes on a node without copies.
