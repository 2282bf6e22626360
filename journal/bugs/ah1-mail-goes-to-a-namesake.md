# AH1, AH4. The first fix of MA3 gave mail to a namesake, and listed every user twice

Found by the independent test of the mail examples at 76abf206. No release had these.

## How it showed

The accounts `grace@example.org` and `grace` existed, and the first had `allow_nets`. Two of her three messages went to the other account. `doveadm copy -A` stored each message twice.

## Cause

A second passdb tried the local part after the first had failed. Dovecot does not tell it whether the account was unknown, or only not allowed to log in. The same fix needed a second userdb over the file of users, and `doveadm` lists every userdb.

## Fix

The fallback is deleted. `site.conf` names one domain whose accounts have none, so an address always means the same account, whatever the file of users holds.

## Test

The cases AH1 and AH4. Their namesake is now in a second domain, since the two names of the finding are one account.

## Cost

None.
