# OP9. A restore that was killed while it made volumes did not resume

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A whole cluster's restore was killed after it had closed a volume's directory. Each later attempt failed with `EIO` for that directory.

## Cause

A resumed restore listed each volume's top for temporary files before it finished the volumes. A closed directory cannot be listed.

## Fix

A top is listed only when its volume is about to be filled.

## Cost

None.

## Test

The scripted case OP9.
