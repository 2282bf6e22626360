# PR8 and SH8b. A waiter for a file's 1,025th lock waited for ever

Found by the independent tests under stress and of sharing at 1156deb3.

## How it showed

1,030 readers waited behind a writer, which unlocked. Six got neither the lock nor an error.

## Cause

The table passed over a waiter whose lock would exceed the limit, and left it in the queue.

## Fix

The primary ends such a wait with `ENOLCK`, as it refuses a call that does not wait.

## Test

`a_waiter_for_which_the_file_has_too_many_locks_is_refused`, and the case SH8b.

## Cost

Such a waiter no longer gets the lock when another holder leaves.
