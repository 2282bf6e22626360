# LB2. An upgrade lost `O_NOFOLLOW`

Found by the independent test of the library at 1156deb3.

## How it showed

`F_GETFL` had the flag before a `select`, and not after it.

## Cause

The file was opened again through a link in `/proc`, which that flag forbids. No later call can add it.

## Fix

Such a file is opened by its own path, or else by its reserved name, with the flag.

## Cost

If another file takes the name in the microseconds between the check and the open, the process keeps a descriptor of it. Closing that would drop its locks on that file.

## Test

The case LB2.
