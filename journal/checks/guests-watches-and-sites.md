# An attack on guests, watches, mappings and sites

An independent review attacked direct answers, the single confirmation of a guest, inotify, read-only shared mappings, nodes without their copies, `ok-to-stop`, `give-up` and batched claims.
Each design was read for holes, and then tried on real nodes. The machine was busy, with a load of 10 to 120. Most trials ran once.

## What was found

| what happened | how it showed | the control | fix |
| --- | --- | --- | --- |
| A mapping showed old bytes after a lock, if the lock was another file's and the writer had not synced. | Up to 140 of 300 loads | None was stale after the file's own lock, or an fsync. | Below |
| An echo displaced a directory that had just been renamed on the bare mount. `getcwd` gave `ENOENT`, and a mount inside was detached. | With a stopped notifier, after another machine had removed the name | Without a watch, both stayed. | A rename's new name now counts as a directory's, as a lookup's does. |
| `ok-to-stop` said yes just after another copy's node had died, stopped or frozen. | 5 of 5 | A second later it refused. | A copy's node must answer too. The command's author had found the same. |
| A directory's watch heard nothing of a write, not even a rescan (V28). | The writer's node had the name under a lease, or the file had stayed open through a handover. | A lookup that reached the primary was followed by its event. | None |

**The mapping.** Two kinds of write return before their invalidation: one under the file's own lock, and one under a write lease. The next lock or fsync waits in their place, but only one of the same file.
A lock could wait for every invalidation in the volume, but each of Dovecot's locks would then wait for strangers' commits. The primary cannot tell which files are mapped, since a lease can answer the kernel's reads.
So with `mappings = true` no write returns ahead of an invalidation, no file that is open through another node's mount gets a write lease, and a node uses none for a file of which its kernel has read pages.
Afterwards no load was stale. Without the setting nothing changes. The primary goes by its own setting, so all nodes need it. The simulator does not run with it, and its cost was not measured.

**The watch.** An inode does not say where its names are, so a primary knows only those that it has seen since the watch began. Recalling the directory's leases would close the first case.
For the second, each node would have to keep the names of its open files, and give them to every new primary.

## What held

**Guests.** A primary was paused for 5 s with its clock stopped, while confirmations were under way. Another node replaced files, a folder and a link, and took the locks. Then twenty kinds of call were made at once, each with and
without the library, while the peers could not answer. Among them were a path through a link into a volume of the same shard and of another, a delivery to a replaced file, and writes under a lost lock.
None of the 40 gave an old answer or returned early, and the mail went into the new file. The same held with peers that could answer, in an unfinalized cluster, and with both replicas on release 0.3.
With a clock that was falsely trusted, 29 failed.

**`confirm_within_ms`.** With 200, the last stale answer began 141 ms after the pause. With 10 it began within 5 ms. In that time a lock can have two holders, which the guide now says.

**inotify.** Truncations, attributes and renames were reported from each node, with and without the library. A user could not watch a closed directory, nor enter the notifier's.
None of 4,350 calls on names that were being echoed saw a phantom. A watcher took away a remote writer's lease, so a write and fsync took 1.4 to 1.6 ms and not 1.0 to 1.1. A writer on the primary was not slowed.

**A node without its copies.** A primary lost a write, a `mkdir` and two locks, and restarted on a read-only disk. All four processes were fenced. A fence, and a lock that was taken meanwhile, outlasted the disk's return.
With that node absent, the second wiped and the third behind, every read failed, `give-up` and `accept-loss` were refused, and the new bytes came back with the disk.

**`give-up`.** A site was given up, returned, committed with one peer and was lost again, while that peer was wiped. The third copy waited, and nothing was lost.
The first read after the site's second return got a needless `EIO`, in both runs, although `status --cluster` was content. It passed 50 ms later. That was not traced.

**Batched claims.** Three nodes appended to 24 volumes. Five times a node was cut off, frozen or killed, and one or two members of etcd froze just as the claims began.
Each of 11,874 confirmed lines was there once, all nodes read the same, and `fsck` passed.

## Wrong guesses

- A walk's ticket might be taken for another shard's. But the library starts such a walk again.
- A direct answer passes admission control, but that holds no write which has returned.
- A node without its copies might look empty to `accept-loss`. But only votes count there, and it gives none.
