# Real mail software

The drill (`crates/mail`) has three Dovecots deliver to and read from the same four inboxes while
the primary is lost. All figures are from a machine that was busy with other work.

## A lock file outlived its node

With every Dovecot given a host name of its own, the Maildir drill stalled after a kill. Two
`dovecot-uidlist.lock` files named the dead host. Dovecot uses that file whatever `lock_method`
says, and waits two minutes before it overrides another host's. With one shared name it can test the
pid instead, which would have hidden this.

| option | why not |
| --- | --- |
| Document it | The busiest mailboxes would miss the takeover by two minutes. |
| Remove the files in `on_move` | It must search the volume, misses the loss of a replica, and is unsafe if the holder is only paused. |
| Show the file as old | As far as I know Dovecot also wants the guarded file to be old. Not tried. |
| **Make it a lock of the session** | Chosen: `primary/lock_files.rs`. The names are a constant, since the holder's node and the primary must agree on them. |

## An error that corrupted an index

In 3 of 40 pause drills Dovecot logged `Append with UID 42, but next_uid = 43`, always in the inbox
that the paused node's IMAP worker was reading.

*My first guess was wrong.* I thought that the worker had lost its lock file, taken its one `EIO` on
a rename, and gone on. So now all its changes fail until it has looked for the file. That stays, as
Dovecot does go on after a failed rename, but 9 of 105 drills still failed.

The whole log showed a worker that never had the lock. The library had given up on the frozen daemon
and failed its `lstat` of the lock file, and after that error Dovecot syncs without the lock. The
node woke, knowing nothing of the error, and let it. Now a node fences a process to which it gives
that error, and the library leaves the waiting for that file to the kernel. With the library's
`lstat` changed, 24 of 24 drills passed. That is thin: chance alone would give it one time in eight.

## Failures that were Dovecot's own

Each of these failed the drill as first written, and the drill was changed. The first three were
first reproduced on local ext4 with no emberfs.

| what was seen | on ext4 | what the drill does now |
| --- | --- | --- |
| mdbox: `Inconsistency in map index`, a rebuild, and once a letter stored twice | 25 SIGKILLs among three LMTP workers: 9 rebuilds, 3 of 1,617 letters twice, none lost, one mail file called corrupt | Allows those lines, and a second copy, only in an inbox where that mark or a half-written message was found. It counts them. |
| Maildir: accepted letters missing from the first `SELECT` after a takeover, twice in over 70 drills. When examined, they were in `cur` with no UID: a reader had died after moving them. | A file put in `cur`, and then two deliveries: the first `SELECT` gave 3 messages and the second 4 | Selects twice. |
| mdbox: `Resource deadlock avoided`, with no fault. I suspected our deadlock detection. | None for 228 new users; but 25 for 128 with locks and syncs slowed by 2 ms | Makes the inboxes first. The example also turns off the list index, on which they deadlocked. |
| A worker on the lost node crashed after `EIO`: an assertion, or a null pointer inside `libdovecot-storage` | Not tried | Allows a crash on that node alone. |

## IDLE

inotify cannot be told of another machine's changes from user space, and the library goes around it
too. Dovecot's own poll, at 1 s, is enough: in both formats, for every pair of nodes and ways in,
clients heard 0.88 to 0.99 s after a delivery that was made just after a poll.

## Speed: the target is missed

`emberfs bench dovecot --seconds 1.5`: 8 clients, 3 rounds, all three nodes and Dovecot on 16 cores
with a load of about 18. Deliveries a second, and p99 in ms. They were taken before the library left
the open of Maildir's lock file to the mount, which will cost a little.

| journal | format | ext4 | mount | library | library / ext4 |
| --- | --- | --- | --- | --- | --- |
| disk | Maildir | 920, 15 | 148, 385 | 412, 65 | 0.45 |
| disk | mdbox | 1,973, 24 | 261, 133 | 506, 53 | 0.26 |
| tmpfs | Maildir | 2,833, 5 | 314, 38 | 726, 17 | 0.26 |
| tmpfs | mdbox | 2,224, 11 | 274, 85 | 589, 31 | 0.26 |

Rounds on disk differed by up to 3.7 times. I expected the commits to be the cost, but the primary's
core thread is full, while ext4 spreads the same calls over eight cores. A Maildir delivery was 76
calls through the library and only 3 around it, yet 72 requests from the kernel: those 3 (`access`,
and two opens of directories) walk the whole path, and every open and close still goes through the
mount. The profile is flat, but for waking other threads (21%) and reading `/proc/PID/status` (7%).

Two settings helped, and ext4 gets them too. Three alternating runs, deliveries a second:

| | library | kernel requests a delivery, with start-up |
| --- | --- | --- |
| Dovecot's defaults | 238, 263, 344 | 86 to 89 |
| LMTP runs as the mail's owner, so `access` is served and `/proc` is seldom read | 275, 584, 360 | 78 to 83 |
| and `mailbox_list_index = no` | 331, 572, 870 | 56 to 61 |

What is left needs opens that cost no trips through the kernel
([client-library.md](client-library.md)), or `stat`s answered in the process.
