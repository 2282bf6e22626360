# W20. An `fsync` succeeds although a write to another file was lost with the primary

[The comparison with release 0.3](../checks/what-was-weakened.md) found this. It is open.

## How it showed

A primary was cut off, and a write to a file returned from its local log. After the takeover, another node synced a different file of that volume, which it had had open all along. That succeeded.

## Cause

The survivors get the same messages whether or not the write was made. So they give the `fsync` the same answer in both cases, and only two fixes can exist:

1. The `fsync` fails after every takeover. That breaks the promise that calls on other machines go on, and would fail sound deliveries.
2. No change returns before its commit while another node has any file of the volume open.

## What was tried

We built the core of the second, by having `may_be_open_elsewhere` ask whether a node has any file open or leased. The expected failure then passed.
A full fix would also have another node's first `open` stop all logging in the volume.

But a primary's processes then lose the local log while any other server has one file of the volume open, and for 3 s after it has looked up a name there.
Three of the engine's 502 tests failed, among them `a_crowd_of_large_writers_does_not_slow_mail_while_digestion_lags`. We did not run it on real nodes.
Writes must still return from the local log, which is also why H5 and E10c are open. So we undid it.

## Test

`known_bug_an_fsync_of_another_file_misses_a_write_that_was_lost_with_the_primary` in the engine.
