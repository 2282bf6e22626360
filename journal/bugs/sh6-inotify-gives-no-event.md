# SH6, Y21, J34. inotify gave neither an event nor a rescan

SH6 was found by the independent test of sharing at 1156deb3, Y21 by [a review of ended watches](../checks/failed-changes-and-ended-watches.md), and J34 by [the review of limits](../checks/limits.md).

## How each showed, its cause and its fix

**SH6a.** Another machine moved an open file into a watched directory, and a write through that descriptor was reported only under the old name. The primary sent no event to the node whose kernel had made the write, and that kernel goes by its dentry.
A callback now records that its node may have an old name, and the node then gets the events of its own writes too. A new primary assumes that of every callback that is registered again.
A move between a lookup and its open meets no callback, so the table of watched names also records who has moved a file.
We did not send every node all of its own writes, since each local write would then have two events.

**SH6b.** A process added a watch and exited before the finder looked at it. The next sweep was up to 30 s away. A suspect that exits unseen now brings the sweep forward.

**SH6c.** A node was restarted while a process kept the old mount busy, so the kernel raised no `IN_UNMOUNT`. The invalidator now raises a last rescan as the mount ends, and answers its requests itself.
It reads the watches from a file that the daemon keeps, since a sweep would delay every stop. Only a false `IN_DELETE_SELF` could end such a watch, and a program might then delete its own copy, so we did not send that.

**SH6e.** If all of a node's processes are killed at once, the connection is aborted, and no call that raises such an event can succeed on it any more. A surviving holder of `/dev/fuse` would make calls hang, so we did not build that.
But a watch can be ended without its file system. The next supervisor copies each inotify descriptor with `pidfd_getfd`, and removes the dead mount's watches. Their owners get `IN_IGNORED`, which no mask hides and which also follows `IN_UNMOUNT`.
It does so only if the list of watches is left over, since the invalidator empties that once it has told them all. So a supervisor that stops does the same for a list that took over a second. No test has that many watches.
A device's number can pass to another file system, so the watch must have a handle of FUSE, and neither the watcher's table of mounts nor the node's may show another owner.
At first a start that failed used up or removed the list and ended nothing, as the independent test of this fix found (case XL4). It now ends them as it fails.
The list lacks a watch on the bare mount for up to half a second, and nothing is ended if it has no other.

**SH6d.** A change that came through a [substitute](f8-moved-directory-estale.md) raised its event on that inode, which nobody watched. It now gives the directory a rescan, and so does a write to a file whose dentry is in a substitute.
The same mistake made a watch deaf if it was added on a substitute. That call now gives `ESTALE`.

**Y21.** A removed file's open dentry hid its older ones from the notifier. The notifier now looks again twice a second until the kernel has dropped the inode. That needs no table of names, and survives a restart.

**J34.** An event was dropped after 20 failures, and a node followed at most 1,048,576 inodes. The rescan is now repeated until it succeeds, and only the kernel's limit on watches applies.

**A write as a watch begins.** We found this beside SH6b. A new watch got a rescan only if its inode's time of change was recent, and a write to a file leaves its directory's time alone.
The primary now keeps the time of the last write in each directory, in 256 shared entries. If another primary takes over before the watch is known, the watch gets the rescan of every takeover.
Shared entries would make all of a busy volume's rescans urgent after a takeover, so when over 32 watches are sent together the table is not used, and each gets a paced rescan.

## Tests

Cases SH6a to SH6e, and `a_kernel_is_told_of_its_own_write…` and `a_write_before_the_primary_knows…` in the engine's directed tests. In `inotify.rs`: `an_open_file_that_loses_several_names…`, `a_change_in_a_moved_directory…`, `a_watch_that_would_hear_nothing…` and `an_event_that_cannot_be_raised…`.
No test has a million watches.

## Cost

Some writes have two events. While short-lived processes use the bare mount, sweeps take up to 2% of a processor. A node that has watches stops up to a second later.

## Attack

An independent test of these fixes found two regressions.

**BM3.** The last rescans were made one by one, each by the mount's path. A stop with 10,000 watches took 12.9 s, and after a kill of the supervisor most were lost, since the path soon led to the new mount.
Eight threads now enter the mount once each, and stop after a second. The watches that are left are ended, as in SH6e. The test's script was rerun, and is not among the cases, since it measures time.

**BM4.** `inotify_add_watch` also gave `ESTALE` for a file below a substitute, because a step of a path makes the same request as the final check. The kernel's stack tells them apart, and `a_watch_that_would_hear_nothing…` now also watches such a file.
The directory itself is refused for as long as another process renames without a pause. We kept that, since the watch would hear nothing.

The promise is an event or a rescan, and `IN_IGNORED` is neither. That remainder was SH6f, and [the holder](../holder.md) has fixed it for a node that is killed.
