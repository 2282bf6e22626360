# ML1. With Dovecot 2.4, mail that came by the LMTP socket was bounced

Found by an independent check of 54397479.

## How it showed

Exim handed mail to `/run/dovecot/lmtp`. For each user whom another server led, it got `550 5.3.5`, and bounced the message. Dovecot 2.3 logged an error, and did not route.

## Cause

`route.lua` passed a connection on to the port by which it had come, and a Unix socket has none. Dovecot 2.4 takes a field that it cannot parse for a permanent error.

## Fix

Mail always goes on to one fixed port, [that of `lmtp-peer`](../between-dovecots.md). The only other field that an operator can spoil is the address, and a wrong one gives 451.

## Test

Cases ML1a to ML1c. ML1a got the 550 before.
