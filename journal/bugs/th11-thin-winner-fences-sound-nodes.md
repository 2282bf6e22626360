# TH11. Sound nodes were fenced when a thin copy won the election

The fleet showed it, after a site and then a server were lost. No synced write was lost.

## Cause

A thin copy with the longest log wins, ships its records and hands over. Its epoch then stands between the dead primary's and the next. That had two effects.

- Only the very next primary may replay leased writes, since a later one cannot know whether calls have passed them. So they were refused, which ended their node's session and its locks.
- The successor took the thin copy's node for the failed primary, and ended that node's session at once.

## Fix

A release already says whether its primary ever served. If it did not, no call has passed anything, so the successor skips that epoch, and takes nobody for failed. No message changed.
We did not go by the thin seat, since a copy that learns its membership from the map may not know of it.

## The rest (TH11r)

A thin copy now wins [only as a last resort](../thin-copies-in-elections.md). Its successor then did not know who had led before it, so the dead node's locks passed on a lease term late.
If the thin copy died before its release, or two such epochs followed each other, leased writes were still refused and their writers fenced.

So a copy that wins in a thin seat now tells the others at once that it will not serve in this epoch, which epoch its log ended in, and whose failure it follows. The next primary that serves skips all such epochs
at the end of its log, and takes that node for failed. That costs one message in version 6, `Interims`. The last three tests of `scenarios/thin_elections.rs` show it. No test on real nodes times the lock.

## What remains

Nothing of that is stored. If the successor has restarted since it was told, or has never heard, it knows only what a release says.

## Test

Cases TH11a and TH11b, with the writer on a node that has no copy, and on the thin copy's. Both failed before.
