# RT8. A restore of part of a lost home lets every user read it

Suspected by the independent test of the operator's tools at a3776512, and then reproduced.

## How it showed

A home had mode 700, and the Maildir in it could be read by all. The home was removed, and only the Maildir was restored in place. Another user then read a message.

## Cause

`restore/walk.rs` makes each missing directory above the target as root's, with mode 755.

## Fix

A missing directory gets the owner and mode of its namesake on the backed-up path, if not everybody could enter that. Directories above the volume are not looked at, since they exist wherever the volume does.

## Test

Case RT8.
