# UL2. A node with only the documented capabilities refused other users' calls

Found by the independent test of [M1r](m1r-hidden-stack.md)'s fix, which had caused it for writes.

## How it showed

A node had just `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE`. `doctor` passed, but an ordinary user's writes gave `EOPNOTSUPP`. Its `grep` failed under release 0.4 too.

## Cause

A caller's `stack` and `syscall` in `/proc` can be read only by its own user. The check at the start read just the node's own.

## Fix

A node also needs `CAP_DAC_READ_SEARCH` or `CAP_DAC_OVERRIDE`. Without one it does not start, and `doctor` says so.

## Cost

That holds even if root is its only user.

## Test

Case UL2 failed before the fix.
