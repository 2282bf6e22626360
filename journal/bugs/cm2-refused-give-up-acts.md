# CM2. A refused `give-up` of several nodes had given up some

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

`give-up 1,2` failed because node 2 was alive. The volumes then resumed without node 1.

## Cause

The command checked and gave up one node at a time, and stopped at the first refusal.

## Fix

It checks the later nodes before it gives up the first. If a node returns between its check and its turn, the error says which nodes have been given up.

## Cost

Each node after the first takes 2 s longer.

## Test

The case CM2.
