# Real mail software

> - **Problem.** Stock Dovecot and Postfix must survive the loss of a node. Dovecot's lock files
>   outlived their node, and blocked a mailbox for two minutes.
> - **Options.** Document it, remove the files from a hook, show them as old, or end them with their
>   holder's session.
> - **Decision.** Lock files end with the session. The page also records an index corruption that
>   appeared in 3 of 40 failover tests, and its cure.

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
| A worker on the lost node crashed after `EIO`: an assertion, or a null pointer inside `libdovecot-storage` | See below | Allows a crash on that node alone. |

## A soak, and an independent review

Failures, with four clusters at once on a busy machine. The demos ran with `--messages 15`. No run
lost or damaged an accepted letter, and none logged `Append with UID` again.

| | at first | while the fixes below were made | with all of them |
| --- | --- | --- | --- |
| `--test mail`, 8 cores | 0 of 5 | | 0 of 6 |
| `--test mail`, 2 cores | 0 of 3 | 1 of 1 | 0 of 3 |
| pause, Maildir, library | 0 of 35 | 1 of 12 | 0 of 15 |
| pause, Maildir, mount | 2 of 15 | 4 of 80 | |
| kill, Maildir, mount | | 0 of 27 | |
| kill, mdbox, library | 0 of 20 | | |

The run on 2 cores failed three tests: one from each of the first two causes below, and one whose
cluster did not start, in the second in which a build replaced the command.

- **Ours: an LMTP worker refused mail for good.** It had lost its lock file, and looked for it while
  the daemon was down. Nobody saw that, so its changes went on failing, and a delivery writes the
  message before it looks for the lock. Creating a message now lifts that fence too.
- **Dovecot's: `Duplicate file entry ... (uid 4294967295 -> 25)`**, in all the other failures. *My
  first guess was wrong:* I blamed a fence whose error fell on a try for the lock file, and changed
  that, but 4 of the next 45 failed. The cause is `EIO` from `readdir`, which leaves files without a
  UID in that worker's memory. On ext4, 5 such errors gave 10 such lines and the same assertion.
  The drill now allows that form, on the lost node alone. **Nobody else has checked this sixth
  change.** The first change stays, since a refused try makes Dovecot sync without the lock.
- **Ours, found by reading:** `EIO` on an earlier step of the path to a lock file fenced nobody. Now
  it fences a process that has looked for one before. A worker's very first try, and its first after
  the daemon restarts, are still not covered.

The requirement is that every accepted message is there once and intact, and that Dovecot logs no index
corruption. None of the five changes excuses a lost or damaged letter. But:

| change | as strict? | on ext4, again |
| --- | --- | --- |
| A rebuild and a second copy in an interrupted mdbox | **No: for mdbox, "once" is not met.** Eight drills stored 1 to 3 letters twice. The number of such letters is not bounded. It also excused a `Log synchronization error` there, which now fails. | 57 rounds of SIGKILL: 20 marks, 82 letters twice, none of 2,848 lost |
| Selecting twice | As strict on what is stored. It would hide a stale answer that is given only once, in mdbox too, where there is no need. `emberfs check` looks for those. | Not repeated |
| Making the inboxes first | Every check is the same, but the workload is easier: no drill races to make an inbox. | Not repeated |
| Crashes on the lost node | Yes. The target does not forbid them, and their mail is still counted. It would hide a crash there that the library caused. | With `EIO` injected, LMTP crashes at the same instruction of `libdovecot-storage`, on the same address |
| A half-written message as a mark | **No:** Dovecot logs `Corrupted dbox file`, and the demo still says "no index corruption". The line excuses itself, so bad bytes of ours past the last accepted message would pass. | SIGKILL after a write to the mail file: that line 53 times, 68 letters twice, none of 877 lost |

So the target is met for Maildir. For mdbox it is not, here or on a local disk.

One more thing passes the drill. In three runs a worker on the lost node logged `Expunged message
reappeared`, and gave a message a new UID. In the one that I read, its write to the index had just
failed. The message is there once, but a client would fetch it again. I did not try this on ext4.

## Taking the excuses out

All of the above treats symptoms. Reading Dovecot's source (2.3.19) gave four causes. None is a wrong
listing or a stale read of ours. But the first is something that no local disk shows: an error that passes.

| cause | what it explains | now |
| --- | --- | --- |
| Dovecot goes on after `EIO`. It syncs without the lock (`maildir_sync_context`), keeps half a listing, and moves an index that it cannot write into its own memory (`log_buffer_move_to_memory`). | `Append with UID`, `Duplicate file entry` and the crashes. Also `Expunged message reappeared`, we believe: it followed a failed write of the index, and needs an index that disagrees with the list of UIDs. | The worker is killed in the call that would fail (`fail_stop`). |
| A delivery only *tries* for a Maildir's lock, and otherwise leaves its message without a UID. If a reader moves that to `cur` and dies, the next delivery records the time of `cur` without listing it. | The second `SELECT` | The `mail_log` plugin makes a delivery wait for the lock. |
| A rebuild of an mdbox reads every file, but holds only the map's lock, which a delivery takes *after* it has appended. | Letters stored twice, and `Corrupted dbox file` | `mdbox_rotate_size = 1B`: a new file gets its name under that lock. |
| `mdbox_map_generate_uid_validity` takes the lock, and then checks a view from before it. | `map uidvalidity mismatch`, with no fault | Not avoidable. The drill still makes its mdboxes first. |

For the first we had been adding a fence for each path that a soak found: one for a holder that had
not looked for its lock file, one for a failed try, one for a failed step on the way to it, and two
rules for lifting them. Killing needs none of them, so they are gone, with their four tests, and the
library no longer leaves the lock file to the kernel. The price is a surprising default, which
`fail_stop = []` turns off, and that a lock file must now end when its holder exits, as other locks do.
To fail every later call of the process instead would leave an LMTP worker that refuses mail for good.

*A wrong guess:* I took out the making of mdboxes as well, thinking that the list index had been its
only cause. That is the fourth row. I did not reproduce it on ext4, though a staged race to make an
mdbox there gave another error, `Invalid dbox header size`. *A surprise:* the master backs off from a
service whose workers die, until one has ended well. In the drill none had, so now one does.

The drill now allows no second copy, selects once, and fails on *any* warning or error but two: that
a worker was killed, and Dovecot's recovery of an mdbox whose delivery was cut between two writes.
No file system can avoid that one, as an fsync lies between them. Each fault meets each format.
`emberfs demo --messages 15`, by turns with each fault and way in, four at once on a very busy machine:

| | runs | failed |
| --- | --- | --- |
| Maildir | 63 | 0 |
| mdbox, made in the race | 78 | 2, both from the fourth cause and before the fault |
| mdbox, made first | 30 | 0 |

**One failure is unexplained.** In one run of the tests, at a load of about 200, the Maildir drill with
a partition failed after the cut had healed, and its message was not kept. It was not a wait that ran
out. 90 further runs of that test, as busy, passed. Our best guess is that the final reading on the
healed node met the fence on a file that had lost a write, which now kills the reader. Until it is seen
again, lost mail or a damaged index is not ruled out. [A later search](bugs/h9-maildir-drill-failed-once.md) found two more likely causes.

## IDLE

inotify cannot be told of another machine's changes from user space, and the library goes around it
too. Dovecot's own poll, at 1 s, is enough: in both formats, for every pair of nodes and ways in,
clients heard 0.88 to 0.99 s after a delivery that was made just after a poll.

## Speed: the target is missed

This is how it stood before [deliveries.md](deliveries.md).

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

At 38a55b8, on an idle 32-core machine with journals on disk, in three runs of one round: Maildir did 507,
540 and 503 a second through the library, against ext4's 1,989, 1,567 and 1,386. mdbox did 502, 583 and 500,
against 2,131, 2,279 and 1,857. So 0.24 to 0.36 of ext4, with a p99 of 18 to 21 ms against 6 to 8. Blanks
serve one of the nine files that these deliveries open.

Two settings helped, and ext4 gets them too. Three alternating runs, deliveries a second:

| | library | kernel requests a delivery, with start-up |
| --- | --- | --- |
| Dovecot's defaults | 238, 263, 344 | 86 to 89 |
| LMTP runs as the mail's owner, so `access` is served and `/proc` is seldom read | 275, 584, 360 | 78 to 83 |
| and `mailbox_list_index = no` | 331, 572, 870 | 56 to 61 |

### What one delivery still asks of the kernel

From `perf record -e fuse:fuse_request_send -e raw_syscalls:sys_enter`, with the home three names deep:

| call | requests each | Maildir | mdbox | since then |
| --- | --- | --- | --- | --- |
| `chdir` to the home | 7 | 1 | 1 | Gone: `chdir=/` in the example. ext4 gets that too. |
| `open` of a file | 4 | 5 | 4 | A blank can serve one of these nine. The rest are for reading too. |
| `close` of a file | 2 | 5 | 4 | |
| `open` of a directory, its `fdatasync` and `close` | 2 a name, and 4 | 1, five deep | 1, seven deep | |
| `lseek` from the end | 1 | 2 | | Stays: see below. |
| requests in all | | 53 | 49 | 7 fewer for each |

There is no `chmod`, `utime` or listing in a delivery. With 50 ms added to every flush, one took 414 ms
in a Maildir and 342 ms in an mdbox: about 8 and 7 commits in a row, where Dovecot syncs 3 and 4 times.

*Tried and taken back:* the library served `lseek` from the end, and fsx failed at once. The kernel's
own `lseek` also tells it the file's size, on which fsx's raw `copy_file_range` relied.

The directory is the largest single cost, and stays. A ticket or a blank would give the descriptor
another place in the kernel's tree, and so break `fchdir` and `..` for raw calls. Keeping descriptors
of directories would help a benchmark with 32 inboxes, and not a server with 750,000.
