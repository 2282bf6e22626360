# TL4d. Only the manual warned of mbox

Found by an independent check of 54397479. A short cut during an expunge damages an mbox (TL4), and nothing told an operator who used one.

## Fix

`emberfs doctor` reads `doveconf -n`. It fails for mbox on the mount, and warns of mdbox. It misses a location that only a userdb gives. The damage itself stays, since Dovecot rewrites an mbox in place.

## Test

Case TL4d, which got no finding before.
