# TL4. A cut during an expunge mangled another message of an mbox

Found by the independent test of the clients at 447e5fa2. It is open.

## How it showed

A server was cut off for 5 s while Dovecot expunged the first of 301 messages. Another server then showed one message mangled.

## Cause

Dovecot moves the rest of the file in place, by many writes, and its worker was killed halfway. The file held an exact prefix of those writes, as promised.
On a tmpfs with no emberfs, a kill at that moment left one mangled message and gave 300 a new UID.

## Why it has no fix

The cut takes the worker's lock, so the rewrite cannot go on. Nothing tells the file system which writes belong together, and to undo all that were made under a lost lock would undo synced ones. The manual now advises against mbox.

## Test

Case TL4.
