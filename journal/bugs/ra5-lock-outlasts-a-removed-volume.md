# RA5. A lock was kept over a write to a removed volume

## How it showed

An independent check stopped two copies of a volume for good, while a holder of another volume's lock had a write in doubt there. It forgot those nodes, and removed the volume.
The lock stayed held, although its holder had exited. Under release 0.6 it was free.

## Cause

Since [RD4](rd4-lock-passes-over-doubt.md), a release waited until the write was committed or lost. Only a primary says which, and a removed volume never has one again.

## Fix

The wait has its deadline again once the node knows of the removal. The primary drops its notes on other volumes by the same test.

## Test

Case RA5.
