# MA3. The manual's way to hand Postfix's mail to Dovecot bounced all of it

Found by the independent test of mail software at 1156deb3.

## How it showed

Postfix first logged `mail transport unavailable`. Once it had an `lmtp` service, Dovecot answered `550 5.1.1 User doesn't exist`.

## Cause

No test ran that line of the manual. The example's `master.cf` lacked the service. Postfix sends the whole address, and the manual's accounts have no domain. Our own tests' Dovecot stripped it.

## Fix

`master.cf` has the service, and Dovecot drops the one domain that `site.conf` names. We did not set `auth_username_format = %Ln`, which would lock out every account that has a domain.
Our first fix looked for the whole address and then for the local part, and [gave mail to the wrong user](ah1-mail-goes-to-a-namesake.md).

## Cost

A site whose accounts have no domain must name its own.

## Test

Case MA3 takes the line from the manual, and has accounts of both kinds, with namesakes. The test of the guides delivers to both kinds too.
