# J30 to J33, J36. At five limits the mount went on with a guess

Found by [the review of limits](../checks/limits.md), by reading. None was shown on a real cluster.

| id | at the limit | now | test |
| --- | --- | --- | --- |
| J30 | After the kernel had discarded 11 lookups, an invalidation was reported as done. | The daemon sends it again, and holds back the replies to the file's writes, each of which makes the kernel discard a lookup. A file that has had an `fallocate` keeps [its refusals](fallocate-keeps-old-attributes.md). | `an_invalidation_does_not_end_while…` |
| J31 | After a second, the replies that waited for an invalidation were delivered, and calls used the old size. | Only replies that do not use the size are delivered, since their callers may hold a lock that the invalidator needs. A seek from the end and the gate wait for 3 s, and then give `EIO`. Locks and `copy_file_range` are checked as after an outage. The library's appends wait. | `no_call_uses_the_old_size…` |
| J32 | The library went on with the kernel's old size after 16 refreshes, and also if its `fstat` had failed. | `mmap`, `FIONREAD` and a lock from the end give `EAGAIN`, or the error of `fstat`. An append still goes on: its data is placed by the primary, and only its offset can be short (M12). | `a_refresh_succeeds_only_once…` |
| J33 | A container was judged by its first 512 mounts. | Its calls give `EACCES`, unless one of those is a mount of emberfs without an id mapping, which settles the question. | `a_container_is_not_judged_by_a_part…` |
| J36 | A stalled `sendfile` was forgotten once 65,536 others had begun. | A slot is freed only when its transfer or its thread has ended. | `a_stalled_transfer_outlasts…` |

The tests need no kernel. The cost is those waits and errors. A container with over 512 mounts, whose ids were usually guessed rightly, can no longer use the bare mount.
