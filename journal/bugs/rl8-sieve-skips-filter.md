# RL8. Sieve skipped a filter as its node started

The independent test of the clients at a3776512 suspected it, and noted that `sieve-filter` was not in `fail_stop`.

## How it showed

A delivery's first calls were given the `EACCES` of a stopped node. If the errors ended within six calls, the message was accepted, and went to the inbox unfiltered.

## Cause

A delivery's first call on the store is Sieve's search for the script. Sieve takes `EACCES` for a lasting error, and goes on without a filter.

## Fix

With the example's `lmtp_rcpt_check_quota = yes`, Dovecot looks at the inbox before it accepts a recipient, and puts the message off. `sieve-filter` is now in the default `fail_stop`.

## What remains

The node can stop after that look, and start just after Sieve's (RL8b). `dovecot-lda` has no such look. A stopped node has no process that could change the error, and a closed directory can give only `EACCES` or `ENOENT`, which Sieve also takes for final.
A starting node would have to kill every idle worker. We had overlooked that [a disconnected mount needs no process](../holder.md#rl8b-needed-no-process).

## Cost

Each delivery opens the inbox once more. We did not measure that.

## Test

Case RL8a, which fails without the setting, and `sieve_filter_is_protected…`. Case RL8c shows what remains.
