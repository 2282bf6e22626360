# J28, J1. An unlock overlooked a dying descendant whose ancestors were unknown

[The survey of limits](../checks/limits.md) suspected J28, and a directed test confirmed it.

## How it showed

A parent saw its child's pipe end, and released a lock. The child's last change reached its engine afterwards, and was made. That needs a child with 32 ancestors, or one of whose ancestors ended while the node listed them.

## Cause

A release tells the known descendants of its holder to check whether they are exiting. A process without known ancestors was nobody's descendant.

## Fix

Such a process is checked at every change that waits for its answer, and counts as a descendant of whoever looks for dead callers. That costs it one read of `/proc` for each.

## Test

`the_late_change_of_a_child_with_unknown_ancestors_is_not_made` in the engine failed for all five kinds of release.

## J1 is no bug

J1 said that nothing stops a holder's descendant after the lock is lost, unless it shares the lock's descriptor. That is true, and is meant. Such a process never had the lock: on a local file system it also goes on when its parent is killed.
The manual says that a lock is lost by its taker and by those who share the open file, and `a_lost_fcntl_lock_does_not_fence_the_children_of_a_holder_that_has_written` requires that others get no error.
