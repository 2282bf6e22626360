# A second after a takeover, one late heartbeat failed a call

The simulator's test `a_primary_that_gets_only_heartbeats_through_is_replaced_before_calls_fail` found this, once [RL11](rl11-fsync-passes-later-changes.md) had changed its timing.

## How it showed

A thread had waited 3.6 s for a takeover, and went on with `stat` and reads. A second later, two of its lookups got `EIO` at once.

## Cause

Its requests could still have been one system call, which had used up its time. Such a request fails at once only if the primary is silent.
One renewal's reply had a lease that was 153 ms short, and the route counted the primary as silent 147 ms later, before it had asked again.

## Fix

For that decision, silence grows only while a renewal is unanswered.

## Cost

Such a request may get its least wait of 250 ms before it fails.

## Test

Seed 5 of that test, which failed before the fix.
