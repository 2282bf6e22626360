# What happens at each limit

Five bugs of release 0.4 came from a table or a search that guessed once it was full. The rule is now that code waits or refuses at a limit.
So we read the uses of about 250 constants in `crates/` that bound a table, queue, retry or search, and each entry that is put in the recovery table without a reserved slot.
For most we read only the lines around the use, and followed the callers where those left a doubt. We left out timeouts, the network's buffers, placement, pacing and the lengths of reports.
Only the first two findings were run.

## Limits at which the code guessed

| limit | what happens | outcome |
| --- | --- | --- |
| 256 threads with a refused lookup (`fencing/fences.rs`) | The process counted as told, though none of its threads had seen an error. | [Fixed](../bugs/d2-many-threads-lift-a-fence.md) |
| The recovery table's slots (`set_fence`, `store_block`, `track_lost_lock`, `note_lost_leased`, `record_deadline`) | The entry is kept only in memory, even once slots are free again. | [D1](../bugs/d1-full-table-drops-fences.md), with an expected failure |
| 4,096 ranges of older damage in a chunk (`store/export`) | Further damaged bytes count as new, so the importer gives up its own. | J26 |
| 32 accepted losses (`membership/versions.rs`) | The oldest is forgotten, although a backup or an absent copy may be older. | J27 |
| 32 ancestors (`host/proc_status.rs`) | The process has no known ancestors. Most uses then assume the worst, but an unlock does not ask whether such a descendant is exiting. | J28 |
| 11 lookups (`look_up_until_kept`) | The invalidation is reported as done. The daemon counts the lookups too, but refuses calls only if the file has had an `fallocate`. | J30 |
| 5 rounds for a held reply (`tracker/invalidations.rs`) | The reply is delivered before the invalidation has ended. To wait longer could deadlock. | J31 |
| 16 tries of the library's `refresh` | The call goes on with the kernel's old size. | J32 |
| 512 mounts (`fuse/id_maps.rs`) | The caller is judged by the first 512. Neither verdict is safe, so a fix must refuse the call. | J33 |
| 20 failures of an inotify event, and 1,048,576 watched files | The event is dropped with a line in the log, or the file is not watched. | J34 |
| 4 tries of a step of the index's check (`rocks/verify.rs`) | The rest of the index is passed over, with a warning in the log. | J35 |
| 65,536 transfers (`page_cache/unfinished.rs`) | The oldest is forgotten, so its lost bytes would be read again. | J36 |
| 64 epochs of a lineage, and 8 mounts in the library | These were known, as U5 and J6. | |

The ids that begin with J are under [suspected bugs](../../docs/known-issues.md#suspected-bugs).

## Limits that are safe

| what happens | where |
| --- | --- |
| The work waits, or is sent again. | Leased writes, a session's calls in progress, resumed callbacks, restores of sizes, the invalidator's threads, updates of watches, adoptions and starts of volumes, orders for backups, batches for etcd |
| The call gets an error. | Open files, locks and their waiters, extended attributes, the depth of a rename or a restore, symbolic links, volume numbers, processes, the retries of an `open`, the gate's threads and copied files, writes of a catalog, requests to the map, salvage, unreadable pages of a journal |
| The library leaves the call to the kernel. | Descriptors, lazy files, long paths and walks, long reads, buffered bytes, a table of over 512 mounts |
| The worst is assumed. | Lists of losses and their files, tags, files known to be open, locked files in the library, evicted fences, candidate sizes, lost ranges, summaries of changes, descriptors beyond the prober's limit, `SEEK_DATA` |
| An error is given again. | The processes that have been told of a loss by `fsync` or `syncfs`, and reported fences in the filter |
| Watchers get a rescan. | Queues of events, watched names, searches for names |
| Only time or detail is lost. | Caches, hints, leases, credentials, queued repairs, a backup's list of changed files, statistics, the names in reports |

An owed error may find no slot once the recovery table is half full. That is safe, because the loss's number is then not stored either, and the next daemon hears of the loss again.
