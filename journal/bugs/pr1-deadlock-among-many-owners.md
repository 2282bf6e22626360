# PR1 and SH8a. A deadlock among over 64 owners was never reported

Found by the independent tests under stress and of sharing at 1156deb3.

## How it showed

Two processes deadlocked while 70 others had read locks on one of the files. Neither got `EDEADLK`, and both still waited after the readers had left. A ring of 70 processes did the same.

## Cause

The search stopped after 64 owners, counting those that waited for nothing, and then let the call wait.

## Fix

The limit is deleted. The search visits each owner once.

## Test

`a_deadlock_is_found_among_any_number_of_readers` and `a_cycle_of_any_length_is_refused`, and the case SH8a.

## Cost

A new wait can visit every waiting owner of its volume.
