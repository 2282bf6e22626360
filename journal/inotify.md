# inotify across machines

## The problem

The kernel raises inotify events only for calls that pass through it. So a watcher heard nothing of other machines, nor of the
library. The Dovecot example polled each idle mailbox once a second instead, at about 22% of a core for 1,000 sessions. A *hibernated*
session does not poll, and was never told of new mail.

FUSE offers no help. It does not say what is watched, and none of its notifications raises an event.

## Finding the watches

| option | verdict |
| --- | --- |
| The library reports `inotify_add_watch`. | Kept. It reads a reserved attribute through the mount, so it needs no channel. It misses the bare mount, and the end of a watch. |
| Read `/proc/TID/syscall` during each request for attributes. | Not built. It is exact, but a delivery on the bare mount makes about 260 such requests, and the read can sleep on the engine thread. |
| `FUSE_NOTIFY_PRUNE`, after which the kernel keeps only the inodes in use. | Not built. Linux 6.12 lacks it, and it throws the dentry cache away. |
| Read `/proc/PID/fdinfo` of every process, all the time. | Too slow for 10,000 processes. Kept as a *sweep* every 30 s or more, while anything is or may be watched. It ends watches, and finds them again after a restart. |
| Read it only for *suspects*. | Kept. Each step of a path is a `GETATTR` and a `LOOKUP`, and `inotify_add_watch` adds a `GETATTR` with no `LOOKUP`. So does `stat`, which makes false suspects, so the thread rests 50 times as long as it has worked, up to half a second. |

A watch on the bare mount is thus found late. The primary answers a subscription with the age of the inode's last change, and the node
raises a *rescan* if that could be after the watch began. No history of changes is kept, since the main job would pay for it.

An inode has one subscription, which at first began with whichever watch was *found* first. An older watch then [missed a change](checks/promise-check-7.md#findings).
It now begins with the earliest request of any suspect. Two looks at a suspect, 5 ms apart, could also both precede the end of its call, so one with an inotify descriptor now stays a suspect for 5 s.

## Carrying the events

Subscriptions are soft state at the primary, outside the stream and the session. Cache callbacks were not reused, because writers wait for them.
An event is queued with its record's index, and leaves after the commit. One batch is under way at a time, so a slow node makes larger batches. Beyond 4,096 events
it gets a rescan for each inode. With no subscriber, a change costs one test of an empty map.

After a takeover every watch gets a rescan. Raising them all at once would start an `imap` process for each hibernated session. So those whose inode has changed
come at once, and the others at 200 a second. The slow ones only cover clocks that differ by over a second.

In the simulator, each node keeps the listing of every folder from events alone, through all faults, and is compared with the copies at the end.

## Naming a written file

A directory's event needs the file's name, and a write has only the inode. At first the primary remembered the names that it had seen looked up in watched directories.
It missed files that were opened before the watch, under a lease, or at an earlier primary (V28).

| option | verdict |
| --- | --- |
| List each directory when its watch begins. | Not built. After a takeover, 10,000 idle sessions would have every message's name read and kept. |
| The writer's node sends the name. | Not built. Every open would pay for it, and a reload or a rename elsewhere loses the name. |
| Recall a directory's leases when its watch begins. | Removed. It covered only later opens. |
| The inode holds a *hint*: 22 bits of a hash of its directory, and 8 of its name's cookie. | Kept. It uses spare bits of `parent`, and costs four stored bytes a file. If a watched directory matches, the primary lists a 256th of it, once. |
| A rescan of every watched directory, when a name is unknown. | Only as a last resort. One hard-linked log would wake every idle session with each write. |
| A *sweep*: list the watched directories when a changed file has a link that nothing else accounts for. | Kept. It closed V28. |

A hint leads to one name, and older files and lock files have none. Hints alone therefore still missed writes. The rule that closed the class is to count: the inode says how many names there are,
and each is either known, or has the hint, or is swept for. That needs a hint that is never stale, so the removal of its name clears it.

Sweeps are rare. The primary remembers every name that it sees without its hint, watched or not, and the next write stores that hint. A file is swept once for each watch, and waiting files share a sweep.
The pace of 256 names in 5 ms is a choice, and its cost was not measured.

## Raising them

The notifier *echoes* a change: it makes the same system call, and the daemon answers without changing anything.

| event | echo | what was rejected |
| --- | --- | --- |
| a write | `utimensat` of the modification time alone | `fallocate` needs a descriptor that can write, whose close raises `IN_CLOSE_WRITE`. A program would take a half-written file for whole. |
| a name | `mknod`, `rename` or `unlink` of a *phantom* inode | `IN_MODIFY` on the directory is enough for Dovecot, but not for a watch with `IN_CREATE` or `IN_MOVED_TO`. |
| the end of a watched file | the same `utimensat`, and a lookup that drops its dentry | |

The kernel asks for a directory's attributes before each echo. Invented ones would race with other callers' checks of permission. They could be cancelled with `INVAL_INODE`, but
that also cancels other callers' replies. So these requests go to the engine like any `stat`. On a replica they can earn a read lease, which a writer must recall, as it must
after the watcher's own listing.

A phantom displaces the real dentry of its name. For a file, that only makes `/proc` show an open descriptor as deleted. For a directory it would fail `getcwd`, and detach mounts.
So the daemon refuses a phantom at a name under which it has lately given the kernel a directory, and a rescan is raised instead.

The echo of a rename between directories takes the kernel's one rename lock. Behind a queue of real renames, events [fell 27 s behind](checks/promise-check-7.md#findings) (Y9). A rename within one directory would avoid that lock, but raises a false `IN_MOVED_FROM`.
So once an event has waited a second for such echoes, a rescan stands in for it. An event is then late by at most that second and two waits for the lock. Only a unit test shows this: the audit's run was not repeated.

## The end of a watched directory

A test failed once, for want of an `IN_DELETE_SELF`. A loop that removed a directory just after watching it lost most of those events. The kernel raises one as it frees the last dentry of an inode without links.

| cause | fix |
| --- | --- |
| A rescan of the removed directory left a negative dentry inside, which held the directory's own. | A removed directory gets no rescan of its names. |
| A program's failed lookup had freed the dentry while the kernel still counted links. The notifier could then not open the directory. | A lookup by number finds a directory that is gone, without links. |
| Such a lookup came in the middle of an echo inside the directory. That still lost 5 events in 1,357 removals. | The notifier gives the directory a name in its own directory, and drops that. A program that is still inside the removed directory then finds another `..`. |

After all three, none of 1,307 removals of files and directories lost its event.

## Measured

One run on a machine with a load of 70, so the times are rough. Node 2 had 900 hibernated Dovecot sessions, and a plain watcher with the same three watches on each of 9,000 more mailboxes.
Each real session takes an inotify instance, and that machine allowed a user 1,024. Mail came through node 3, and node 1 was the primary until it was killed.

| ms from the sender's answer | median | p99 | worst |
| --- | --- | --- | --- |
| to `EXISTS`, with the start of an `imap` process (120 deliveries) | 17 | 36 | 61 |
| the same, just after the takeover | 12 | 33 | 149 |
| to the plain watcher's named event (240 renames) | 0.7 | 6.2 | 55 |
| the same, just after the takeover | 0.5 | 4.6 | 7.7 |

A later run at a load of 110 had 950 sessions and 9,050 more mailboxes. Over 200 deliveries, the median, p99 and worst to `EXISTS` were 42, 319 and 335 ms. After the takeover they were 26, 95 and 487.

No event was missed. With those 29,700 watches and no mail, the daemon used 1.2% of a core, against 2.0% before it had any. Before the first watch, the finder's threads had used 3 ms in all.
They used 4.5 s during the 43 s in which the watches were added, since a caller in the middle of a path is a suspect too. After the takeover, the slow rescans kept the engine thread polling,
at a whole core. At 200 a second they take 150 s for so many watches.

They now come 40 together, five times a second, and the daemon uses 0.27 of a core meanwhile. That run had 800 hibernated sessions and watches on 9,200 more mailboxes. Over 200 deliveries,
`EXISTS` came after 13 ms at the median, 30 at p99 and 31 at worst. Just after a takeover it came after 11, 44 and 482.

## Wrong guesses

- A watch was expected to keep its directory's dentry. It keeps only the inode, and `open_by_handle_at` cannot open a directory without a dentry. The notifier then looks the
  number up in a directory of its own. Holding a descriptor for each watch would have taken 20,000, and kept the mount busy.
- The first rule for directories also counted the notifier's own lookups, so a name that had once been a directory never got its event again.
- A test of hibernation failed at times because an `imap` process lingered. Dovecot 2.3.19 does that on a local disk without the library too, for one client in 23, if the client hangs up
  while its session is being resumed. The window lies between the lines `RECENT` and `FETCH`, where Dovecot locks and writes its index log. That takes longer on emberfs,
  where such a client often meets it. One that ends its IDLE first does not.
  With a client that hangs up as soon as it reads `EXISTS`, on idle cores, a process lingered for 21 of 40 sessions on ext4, 14 on tmpfs, 36 under the library and 40 on the bare mount.
  A trace shows why. Dovecot sends `FETCH` in two writes. The first draws a reset from the closed socket, and the second fails with `EPIPE`, which the import of the session does not check.
  The resumed IDLE sees its output closed, and ends. Nothing then closes the client, so the process sleeps without watching its socket. An earlier `EPIPE` is noticed, and the process exits.
  So a check that hangs up like this, and then waits for all `imap` processes to end, passes by chance. One with three sessions passed 3 times of 8 on idle cores **with the mail on local tmpfs**, and never on emberfs.
  On a busy machine it passed 10 times of 10, and 3 of 6. No run missed a push. On emberfs the window holds three round trips and no commit. Spinning for 40 µs before a caller yields did not help:
  25 of 30 sessions lingered, and 23 without it, beside 24 and 14 on ext4 without the library.
