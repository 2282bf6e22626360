# A check of renewed entries, a short lease term, hard links, V24 and V1

An independent review read the changes to the mount, the library and their caches between ae5a5603 and ff418afa, and tried them on real nodes.
The machine's load was about 150 on 32 cores, so times show only directions.

## What was found

| what happened | how it showed | the control | outcome |
| --- | --- | --- | --- |
| After `volume set-top --mode 700`, the library kept the top directory's old mode. In a crowd, other users' processes went on passing through it. | `fstat` was stale in 10 of 10, and still after 10 s in the two that made no other call. Both pollers kept their right. | The bare mount was right. Before renewals, it lasted up to 3 s. | Fixed |
| Each write to a file made an event for every one of its names, on the engine thread. | With 100, 3,000 and 30,000 links in a watched directory, other mail's p99 was 32, 364 and 767 ms. | 27 to 39 ms at rest | Fixed |
| Events other than renames between directories could still be late without bound. | Two audits' tapes were up to 72 s behind, and lost none. | | They give way to a rescan after 10 s. |
| Under a term of 1 s, a daemon's restart lengthens the outage if a second node is cut off. | 4.0 and 4.1 s. Under load, three writes got `EIO`. | 1.0 to 1.2 s in the five other runs | Open: it is the wait of the default term. |

**The top directory.** Only a volume's first entry or its removal revoked what came from the map. Expiry had hidden that, and entries no longer expire.
We looked for other changes that relied on expiry, and found none. Lock files were already left out of renewals.

**Many links.** A file with over 256 names is now reported only by sweeps, which are paced, and which its writes share. With 3,000 and 30,000 links, that p99 was then 14 and 99 ms, in a development build.

**By reading only.** A periodic heartbeat can confirm a guest's lazy ticket without the engine's hearing of it. If a whole handover then ends within that ticket's 500 µs,
the opener is fenced needlessly. We could not make that happen then. It is [J8](../bugs/j8-handover-fences-an-opener.md).

## What held

**Freshness.** Readers on every node, with and without the library, polled contents, sizes, times, absent names and listings. Writers published each version in shared memory once its call had returned.
None of 608,000 answers was stale. The faults were cuts in each direction, a paused daemon, a frozen node, kills, restarts, reloads and handovers, under terms of 3 s and 1 s and just after a change.
Twelve changes of the term under load gave no error. As a control, versions were published before their writes, and the check then failed. Mappings were not tried.

**Cached listings, read-ahead and stat-ahead.** Six processes on three nodes took turns at 1,400 random steps, and a model knew every answer. Directories had about 0 to 1,024 names, and files were written, truncated and punched.
A third of the steps were on guests with `confirm_within_ms`. No answer differed.

**Credentials (R16).** Busy processes changed their own groups, capabilities, root and umask, or covered, detached or write-protected their mount, 20 times each way.
Through libc, no later call had the old answer. By a raw system call, the last began 9.9 ms after the change. The renewer was at work throughout.
Pollers in a crowd of 540, whose entries had been renewed, saw each remote change and each mount at once, also across a reload.

**Provisional opens.** Sixteen lock holders on two guests made 162,000 opens for appending, through 528 handovers and three reloads. None was fenced, and no synced byte was missing.
As a control, six kills of the daemon did fence its processes.

**Hard links.** Each of 343 writes was reported under exactly its watched names, among random links, renames, removals, handovers and new watches.
In a directory of 100,000 names, a linked file's first event took 1.6 to 2.0 s and about 0.2 s of processor time. Its next took 14 ms, and a file with one name 12 to 33 ms.
A watcher that listed at each rescan had an exact view after 4,000 renames, also beside twelve processes that renamed on its mount. It was about a second behind.

**V24.** Release 0.3 made 26 directories with two colliding names, at each boundary of a page or a buffer. Readers stopped between the two and sought there, while either name came or went, or the primary moved or reloaded.

| state | wrong listings |
| --- | --- |
| release 0.3, as the control | 256 of 880 |
| an upgraded reader, and a primary of 0.3 | 0 of 440 |
| all upgraded; then finalized; a new volume | 0 of 888 each |

Three or more names with one cookie were not tried.

**V1.** A primary's daemon was killed and restarted 22 times, while a fourth node had cached files and a lock. That node was healthy, cut off, deaf or paused, or a replica was cut off, or the daemon died twice.
Nobody read old bytes after the new ones were synced, and no lock had two holders. The dead daemon's lock holder was always fenced.
On this machine many restarts came too late for the release. Five of them clearly had it, as their times show.
