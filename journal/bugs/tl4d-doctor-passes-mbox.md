# TL4d. Only the manual warned of mbox

Found by an independent check of 54397479. A short cut during an expunge damages an mbox (TL4), and nothing told an operator who used one.

## Fix

`emberfs doctor` reads `doveconf -n`. It fails for mbox on the mount, and warns of mdbox. It misses a location that only a userdb gives. The damage itself stays, since Dovecot rewrites an mbox in place.

## Test

Case TL4d, which got no finding before.

## Attack

An independent check kept Debian's `mail_location`, which names mbox, and gave the inbox's namespace a Maildir (MB3). `doctor` failed, and so refused every reload of a site that had no mbox.
It now reads that namespace first, and TL4d has both cases. It still cannot see a userdb's override, so the upgrade steps say to correct the general setting.
