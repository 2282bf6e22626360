# RL1. A lock file that its live maker had forgotten stayed for good

The independent test of the clients at a3776512 found this regression from the fix of [SH3](sh3-lock-file-released-twice.md).

## How it showed

A folder was renamed while Dovecot held `dovecot-uidlist.lock` in it. The maker could not find the file, and lived on. Other servers' attempts to override it after two minutes gave `EBUSY`.

## Cause

A live maker counted as a holder without any limit.

## Fix

If another process removes a lock file that has not changed for 100 s, the primary tells the holder's node. That node checks the age by its own steady clock, so a wrong date breaks no lock. It then fences the holder, and disowns the file.
We did not tie this to a rename, since any directory above the file can be the one that moved.

## Cost

A new message, so it needs version 4. A reload of the holder's node starts the 100 s again. The forgetful Dovecot worker is killed at its next call.

## Test

`a_lock_file_that_has_not_changed_for_long_can_be_removed…` in the engine, and the timed case RL1.
