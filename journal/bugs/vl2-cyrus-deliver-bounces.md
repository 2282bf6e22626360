# VL2. With Cyrus's `deliver`, a short cut bounced accepted mail

Found by the independent test of the clients and mail servers at 20302243.

## How it showed

Exim or OpenSMTPD ran `deliver` through the wrapper that the manual asked for. Every message that arrived while the node was cut off was bounced.

## Cause

That wrapper, made for `dovecot-lda`, turns only a kill into a temporary failure. But `deliver` opens nothing on the mount. Its `lmtpd` is killed, and it then exits with 78, for a wrong configuration.

## Fix

`examples/cyrus/deliver` passes on only success and the two statuses that stand for a refusal by `lmtpd`. Any other becomes 75.

## Cost

With a configuration that is really wrong, mail waits in the queue.

## Test

Cases VL2a and VL2b.
