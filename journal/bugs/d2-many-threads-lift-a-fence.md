# D2. A process with over 256 threads could read on after losing a lock, without any error

[The survey of limits](../checks/limits.md) found this by reading. It has not been shown on a real node.

## Cause

A process that has lost a lock has its lookups refused until it has seen one fail. The kernel repeats a thread's first failed lookup, so the node waits for a second on the same thread.
It remembered only 256 threads, and then took the process for told. If 257 threads looked up names at once, all their repetitions succeeded. Its changes were still refused.

## Fix and cost

The limit is gone. The set takes a few bytes for each thread, and stops growing at the first repetition.

## Test

`first_lookups_on_any_number_of_threads_do_not_count_as_a_seen_error` in the engine.
