# RT8. A restore of part of a lost home lets every user read it

Suspected by the independent test of the operator's tools at a3776512, and then reproduced. It is open.

## How it showed

A home had mode 700, and the Maildir in it could be read by all. The home was removed, and only the Maildir was restored in place. Another user then read a message.

## Cause

`restore/walk.rs` makes each missing directory above the target as root's, with mode 755.

## Fix

None has been tried. The restore could refuse a target whose parent is missing, or give those directories the owners and modes that the backup has.

## Test

Case RT8, as an expected failure.
