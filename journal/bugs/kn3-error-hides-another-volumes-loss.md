# KN3. An error in one volume hid a loss in another

## How it showed

An independent review read it among the limits of [LI5](li5-exit-over-a-lost-write.md). A job that lost a write in each of two volumes of one shard, and was told of one, exited with 0.

## Cause

Each process log has one word for "a change may be lost", and any `EIO` of a change or a sync cleared it. A log serves all of its shard's volumes.

## Fix

The word's high half names the volume of its changes, or is zero if they are in several. An error clears it only if it names that error's volume. For a path only the node knows the volume, so the node clears it then.
Otherwise the exit asks the node, which knows each volume's fence. If the node cannot answer, the process is killed although it may have had every error. A set of volumes would avoid that, but cannot be updated atomically.

Release 0.6 only adds to the word and compares it with zero, so either end may be the older one.

## A thread that writes during the exit

That limit stays, and is no loss that a status could report. `exit` does not wait for other threads, so on any file system the status 0 is the same whether such a write was made or not.

## Test

Case KN3, and `an_error_stands_only_for_the_changes_in_its_own_volume`.

## Attack

An independent check read what each release does to the other's word, and found no loss that 0.6 would have reported. Case KN3 passes with a daemon of release 0.6, and needs the new library.
