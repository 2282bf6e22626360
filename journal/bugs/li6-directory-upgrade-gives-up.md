# LI6. Threads got `EIO` from lazy directories in a takeover

Found by the independent test of the library at 1156deb3.

## How it showed

Of 16 threads, seven or eight got `EIO` within 0.25 s of the primary's loss. Four threads got some in reloads.

## Cause

The upgrade of a directory asks the node for its path. It gave up after four tries while other threads had all eight slots, or were still using a channel that had to be replaced.

## Fix

Those tries no longer count, until the call's deadline.

## Cost

None.

## Test

The cases LI6a and LI6b.
