# MA3. The manual's way to hand Postfix's mail to Dovecot bounced all of it

Found by the independent test of mail software at 1156deb3.

## How it showed

Postfix first logged `mail transport unavailable`. Once it had an `lmtp` service, Dovecot answered `550 5.1.1 User doesn't exist`.

## Cause

No test ran that line of the manual. The example's `master.cf` lacked the service. Postfix sends the whole address, and the manual's accounts have no domain. Our own tests' Dovecot stripped it.

## Fix

`master.cf` has the service. For LMTP, Dovecot looks for the whole address first, and then for the local part. It does so before routing, since the account's name picks the volume.
We did not set `auth_username_format = %Ln`, which would lock out every account that has a domain. Nor did we add a userdb by local part: the first userdb skips a line that ends after the password, so that account's mail would go to its namesake.

## Cost

Each delivery makes a few more lookups in the parsed file. We did not measure them.

## Test

Case MA3 takes the line from the manual, and has accounts of both kinds, with namesakes. The test of the guides delivers to both kinds too.
