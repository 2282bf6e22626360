# TL1. Exim and OpenSMTPD bounced mail when `dovecot-lda` was killed

Found by the independent test of the clients at 447e5fa2.

## How it showed

Each server delivered by running `dovecot-lda`. A cut of 4 s made it bounce a message that it had accepted.

## Cause

The default `fail_stop` covers that program, and both servers take death by a signal for a permanent failure.

## Fix

The examples have a wrapper, `lda`, that exits with 75 after a kill. The manual and the upgrade steps require it.

We did not take `dovecot-lda` out of `fail_stop`, since it would then go on after `EIO`, and could damage an index or give a UID twice. Nor can a node make a process exit with a status of its choice.

## Cost

A shell for each delivery. A server that still runs `dovecot-lda` itself still bounces.

## Test

Cases TL1a and TL1b. Both servers bounced without the wrapper.
