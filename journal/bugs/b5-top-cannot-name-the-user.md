# B5. `top` could not name the busy user

## How it showed

With 10,000 homes, the five busiest files were all shown as `inode 17592187132995` and the like.

## Cause

A node knows its files only by number. `top` walked the volume through the mount to find them, and gave up after 3 s.

## Fix

A copy's index answers instead, on the thread that serves `du`. A directory has its parent's number. A file has the hint that inotify uses, which holds 22 bits of a hash of its directory's number.
That hash is a multiplication by the golden ratio, so the numbers that fit it lie a Fibonacci number apart, and can be listed without a search: 240 lookups for each billion inodes that the volume has ever had.

Remembering the names of recent lookups would have needed no index. But it would cost every call, and miss a file that has been open for hours.

A user who is not root may not ask the index, and still gets the walk. So does a volume with no local copy, until `finalize`. A file whose hinted name was removed has no path, although it may have another link.

## Times

These are from one volume on three cores of a busy machine, with 300 busy files. `top` spends 2 s on counting. A first version searched for each hint's first number, at the lowest priority, and named 15 homes of 300 in its 3 s.

| homes | `top --json`, which named all 300 | `du --all`, three runs |
| --- | --- | --- |
| 23,000 | 2.3 s | 1.0 to 2.0 s |
| 230,000 | 2.9 s | 2.6 to 4.0 s |

## Test

Case B5, and `a_hint_leads_to_every_directory_that_has_its_hash`.
