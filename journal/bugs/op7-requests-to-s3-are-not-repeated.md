# OP7, DE2 and OP12. A poor link to S3 failed a command, or kept a backup from ending

Found by the independent test of the operator's tools at 1156deb3, and DE2 by the test of assumptions.

## How it showed

One listing that was cut short, or one conditional write or deletion without an answer, failed its command. At 2 Mbit/s no backup ended.

## Cause

The S3 client repeats no request whose answer has begun, and none that it does not know to be idempotent. It also gives up any request after 30 s, however well it is going.

## Fix

`Storage` repeats every request after any fault of the link. A conditional write that had arrived then fails its condition, and its caller reads the object again.
A large upload gets four times as long as the slowest attempt so far, from 30 s up to eight minutes. We did not time its progress, since buffers on the way hide that.

## Cost and limits

The first upload on a slow link is sent two or three times. Six packs must pass in eight minutes, which takes about 1 Mbit/s for each running backup. Downloads are unchanged: 16 packs must pass in five minutes.

## Test

Cases OP7, DE2a, DE2b, DE2c and OP12, and the tests in `storage/tests.rs`.
