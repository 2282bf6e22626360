# A check of provisional opens, cached names and polls

An independent review read the changes to the mount, the library and the engine between a0bc3571 and 049ff79b, and tried them on real nodes.
The machine was very busy, so times show only directions. The *earlier build* is one from before those changes.

## What was found

| what happened | how it showed | the control | outcome |
| --- | --- | --- | --- |
| Mail was synced into a replaced file. A child inherited a deposed guest's provisional descriptor, and opened it again through `/dev/fd`. | 5 of 5 | The earlier build delivered to the new file. | Fixed (case C5c) |
| The new owner of a volume's top directory got `EPERM` from `chmod` and `utimes` on another node. | 52 of 100 | 0 of 100 for a plain directory, and with the earlier build | Fixed |
| The first `sendfile` or `copy_file_range` from a writable descriptor took 250 and 236 ms, beside 3,000 sleeping processes with 20 descriptors each. | Medians of 9 | 3 and 8 ms with the earlier build, and about 10 from a read-only descriptor | Open (M5s) |
| With `idmapped_mounts`, an ordinary user gets `EACCES` when an overlay copies up a file that the user may write but not read. | 4 of 4 | It succeeds without the setting. | Open (case V9c) |

**The reopened descriptor.** The fence is on the handle, and `/dev/fd` makes a new handle without looking up any name.

| option | verdict |
| --- | --- |
| Refuse every open of that file while the fenced handle lives. | The file has seldom been replaced, so one idle process would stop a mailbox. |
| Refuse an open that follows no lookup of its file. | It would be one more guess from the order of requests. |
| **Refuse the upgrade of such a descriptor.** | Chosen. An upgrade waits for the true primary anyway, so the kernel never learns of the wrong file. A child now gets `EBADF`, as after any failed upgrade. |

**The new owner.** The kernel judges `chmod` by the owner that it has, and relies on the path's last lookup to have fetched that. A cached name makes no lookup.
Directories above a volume cannot change owners, so only their names are cached now. That costs one request for each path.

**The search.** Nothing in `/proc` counts the copies of an open file, so the gate compares every descriptor of every process. We kept that, since it prevents an overwrite.

**The overlay.** Its copy is made with the mounter's ids. With the setting, no request names those, and `/proc` shows only the thread's own.

## What held

**The allocator** was only read. Each block is freed with the layout of its class, a larger alignment bypasses the cache, and a zeroed block never comes from it.
Only the engine threads keep blocks. They last as long as the daemon, and their cache has neither a lock nor a destructor.

**Provisional opens.** A primary was paused for 4.5 s with its clock stopped, and another node replaced ten mailboxes. Ten processes then opened them before any peer could answer. They delivered at once or later, under a lock, after `fork` or `exec`,
through a descriptor that was sent over a socket, or with another descriptor's `fsync`. That was repeated with a kill of the daemon, with a reload, and with `confirm_within_ms = 10`.
All but the child above got `EIO`. With a falsely trusted clock, six of the ten lost their mail.

**Idle descriptors** stayed good through a reload, five handovers, a pause of either replica, two cuts, a frozen primary and a killed one. No call took over 53 ms beside the paused replica.
A process that kept opening its file, and wrote nothing, was fenced by the long cut and by one of two kills. That is [the known price](../confirming-once.md#three-further-changes), and `O_RDWR` did not pay it.

**Logged writes under `confirm_within_ms`.** Twelve writers met a stopped clock and a takeover, half of them with a lock in the same volume or in another. Each got `EIO`. No synced line was lost, and none came after the next holder's. `emberfs check --seed=7` passed with that setting.

**The gate.** Twenty-one uses of `cp`, `cat`, `tar`, `dd`, Python and others passed, with and without the library. Some read a writable descriptor that their shell shared.

**Cached names.** Modes took effect at once, and watches were noticed. In eight rounds of making and removing a volume beside a process that kept using its path, no name outlasted the command.

**Polls in a crowd** of 530 were answered beside a frozen daemon. None was stale after 32 changes by four ways in, after a mount or an unmount, or on a node that was cut off. None kept a right after a change of user, groups or root,
through libc or not. That held on the primary and on a replica.

**Hints of names.** Backups from before and after `finalize` were restored whole by release 0.3, and the later one by this release too. A write was reported to its directory's watch after a restore, an `undelete`, and a handover to an imported copy.
A file from before `finalize` was missed, as V28 says. Thirty listings of 3,000 names beside creations and removals had each name once. No names were chosen to collide.

**Renames.** Forty processes renamed between directories in two volumes, through six short pauses and a takeover. None failed, and the slowest took 3.5 s. With two takeovers 1.5 s apart, one run had 13 failures and took at most 4.99 s. The earlier build had 8, and took 5.05 s.

**`idmapped_mounts`.** 2,400 random calls by three users gave the same errors, modes and owners as on tmpfs. That held on the host, and in a user namespace with a mapped or a plain bind.
