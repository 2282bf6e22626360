# NT7. With clocks 40 s apart, a removed volume's backup hid the mail at its path

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

`/x` was backed up by a node whose clock was ahead, and was removed. Mail arrived in the plain directory, and was backed up. A restore of `/x` gave 0 of 30 messages, with exit code 0.

## Cause

A volume counts as removed only if a backup above it has a later date, and the two dates came from different clocks.

## Fix

A backup is dated after all those of the volumes below it, unless they are over a minute ahead. That limit keeps one wrong clock from spreading.

## Cost

A backup lists the backups of the volumes below it once more, and its date can be up to a minute ahead.

## Test

Case NT7.
