# LI7. One copy of the library missed the other's write

Found by the independent test of the library at 1156deb3.

## How it showed

In a program with the crate and the preloaded library, 1,992 of 2,000 reads missed the thread's own write.

## Cause

A process could cache a file if only that process logged writes to it. But a logged write invalidates only the cache of its own channel.

## Fix

The node records loggers by process and channel.

## Cost

None for a process with one copy.

## Test

The case LI7, and `a_file_is_not_cached_while_another_copy_of_the_library_may_log_writes_to_it`.
