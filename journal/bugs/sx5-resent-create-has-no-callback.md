# SX5. A file that was created across a takeover had no callback

Found while [the resumption of callbacks](../resuming-callbacks.md) was rewritten.

## How it showed

Only in the engine's rig. A process created a file through the mount, and the reply was lost with the primary. Another node's writes to that file then returned without any invalidation, for as long as it stayed open.
The creator's kernel kept a size of 0, which `sendfile`, `FIONREAD` and an append's offset use.

## Cause

The next primary answered the resent create from its reply cache, which registers nothing. The node had resumed its callbacks just before, when it did not yet know which file it had made. The cached answer also had the size at the time of the create.

## Fix

A resent create for a kernel is executed as an open of the file that it made. That registers the callback, recalls any write lease, and gives the present size.

## Test

`a_create_that_is_answered_by_the_next_primary_has_a_callback_and_the_present_size` in the engine's directed tests.
