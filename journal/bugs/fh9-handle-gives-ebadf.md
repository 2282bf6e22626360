# FH9. `open_by_handle_at` gave `EBADF` in an outage

## How it showed

Under the library, an audit's call with a lazy directory failed with `EBADF` seven times, where `EIO` is promised.

## Cause

The function was among those that upgrade every descriptor and ignore failures. So the kernel got the placeholder.

## Fix

It first upgrades its own directory, and fails with that error.

## Test

Case FH9 kills two of the directory's copies. It gave `EBADF` before the fix.
