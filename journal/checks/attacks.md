# Attacking replication and the engine by reading

> - **Problem.** Tests find only the faults that their authors thought of.
> - **Result.** People who had not written the code read it in search of broken promises. The page
>   lists what they found, what was fixed, and what is still open.

An independent review read `replication`, `engine` and the journal's recovery, looking for
a lost confirmed write, a stale read, a write out of order, an unfenced writer, a lock held twice, a
call that hangs, a panic, or a volume stuck for good. Reading proves nothing absent:
[model.md](../model.md) and the simulator are the evidence for what is called safe here.

## Found and fixed

Each has a test in `crates/engine/tests/directed`, which was seen to fail before its fix.

1. **A lock held twice.** Nobody waits for the unlock that a release causes. If it was lost and sent
   again, it could land after its owner's next lock, and free that without a fence. An owner can come
   back so soon because that of an OFD lock is a kernel address. Now a route keeps each owner's calls
   on a file in order. Waits hold nothing up, or an unlock could never pass one.
2. **A dead process's lock was never freed.** If it was killed while the library was asking for the
   lock, the close found nothing to unlock, and the grant came after. The same ordering mends this.
3. **A deaf holder kept its leases and locks for as long as it was deaf.** Its renewals arrived and
   no recall did, so everyone else got `EIO` on its files. A renewal now echoes the last answer
   heard, as heartbeats do (R7). A primary that cannot answer does not count that against anyone.
4. **A logged write overwrote a later one.** A lock does not wait for logged writes, which was
   harmless until the write lease came with it.

## Found here and also by others, who fixed them

- A new primary and a half-imported copy each waited for the other: one could not export until it
  had committed, the other could not acknowledge until it had imported.
- After a takeover, a leased write could land on top of another machine's later write, if the
  route's own earlier change came between and so hid it. The model showed this in 11 steps.
  Backlogs ([file-leases.md](../file-leases.md)) close it, and the model now checks them.
- A logged write that waited for room at a handover could be overtaken at the successor.

## Found by reading, then reproduced and fixed

These stood open for a while. Each now has a test that was seen to fail before its fix.

| hole | fix |
| --- | --- |
| A repair of one file made a copy unusable until it ended. With the other replica catching up, the loss of the primary's disk lost the volume. | A repair was gathered in memory first. |
| That left two ways to the same loss: a repair too large to gather, and a crash while one was applied. | Every import is staged beside the copy ([imports.md](../imports.md)). |
| One bad block in the last copy that had it kept any other from being made, so the volume never committed again. | The rest is salvaged. |
| With two journals full after a power cut and the third node given up, there was no room for an opening, for ever. | A copy that has been given up is not waited for. |
| With the map restored to before a volume's first start, a lost disk and a copy that had never been sent a record began a new stream over confirmed records. | Empty copies found a volume only if neither has seen a primary's roster. |
| A claim's winner left the map wrong, if it had been restored meanwhile or a vote showed later copies. | It reads the map again when it wins. |
| A repair whose source hung kept its replica from digesting for 30 s, and stopped commits if that was the only one. | The repair gives way. |
| A newcomer that was cut off dropped its undigested records, and a late swap of the map then left confirmed records on one disk. | It keeps them until the primary has it erased. |
| A lock outlived its owner's close, if a wait for it was granted after the close, or its grant overtook the answer to an earlier unlock. | The route gives back the first, and remembers the second. |
| With replicas that answered heartbeats and could not flush, each call got its own five seconds. | A primary that has committed nothing for 2.5 s says so, and counts as silent from when that began. |
| A deaf node that kept opening sessions put off the reclaiming of unlinked files for ever. | A node that had no session is waited for only from its first renewal. |

## Open

Found by reading, and not reproduced. None loses data or gives a wrong answer.

- A primary repairs itself by handing over to a sound replica. While some file is damaged on all three
  there is none, so later damage on the primary gives `EIO` until that file is removed or the volume moved.
  That was J11. A primary now fetches its own repairs, and `a_block_that_is_lost_everywhere_does_not_keep_the_primary_from_repairing_another` rules it out.
- A repair that takes longer than its volume takes to write half a journal waits for a quieter time.

## Tried, and judged safe

| attack | why it fails |
| --- | --- |
| A late heartbeat revives a dead incarnation, whose acknowledgement then counts | The new one is trusted only once it has all that the primary had when it started. The model never forgets an acknowledgement. |
| An old disk forgets a seal, or brings back a rival record | The epoch comes from the map, and a rival is dropped on hearing any committed position. Both are in the model. |
| A file lease outlives a primary that crashed or was deposed | Either way the node is bound for the rest of the term, as are its replicas. |
| A takeover on either side of a change of copies | Commits and the lease need both majorities until the map shows the change, and a claim swaps the same entry. |
| The journal and the shared area are of different ages | Records that do not connect to the digested position are dropped, and the copy is not trusted. |
| Bytes beyond a torn entry come back | An entry names its address, its run and the checksum before it. |
| A late `Open` ends a live session, or a session's id is used twice | It must name the session that it replaces, and no id is shown before it is committed. |
| An inode number of a lost create is given to another file | Each epoch starts on numbers of its own. |
| Damage parks a leased write for ever, so that the handover which would mend it never comes | A write reads no extent, and damage to anything else restarts the node. |
| A notice makes the engine append after the replicator has stepped down | Every append is behind `can_append`, which asks the replicator. |
| A call makes a record that is too large for the journal | Writes are at most 1 MB, and a file's locks at most 1,024. |

# Attacking the library, and changes of copies

A second independent review went through `channel`, `server`, `client` and the
hooks for descriptors, and then membership, erasure, the planner and the commands that remove things.

## Found and fixed

Each has a test that was seen to fail before its fix, but for the second half of 1, which was written
with the first and only run after.

1. **Any user could become root on the file system.** It leaves its log to a child, and runs a set-id
   program that looks at a name of the user's choosing: the knock. The node then asked the kernel who
   the process was, and heard root. The test unlinked a file in a closed directory this way. Likewise
   a ticket could lie in wait for such a program's own `open`. Now a channel speaks only for the
   program that connected, never a set-id one, and a ticket binds only its own user's open. That
   costs one more `statx` for each call on a path, which we have not measured.
2. **A closed file stayed within reach** for as long as any process shared the open file. So a worker
   that closed its parent's secret and dropped its privileges could still read and write it. A close
   now suspends the process's binding. It costs a knock after closing one of two copies of a
   descriptor, and one waiting write on other files after closing one that was written.
3. **A program that may only be run could be read**, by running it through a ticket: the open of an
   `execve` looks like one for reading.
4. **`O_RDONLY | O_TRUNC` emptied a running program**, and then failed with `ETXTBSY`. The kernel
   makes that check after the open. It now truncates by a request of its own, which is a round trip
   more when the file exists. An open for writing was always refused in time.
5. **A restored map lost confirmed writes.** A copy that the map did not name dropped its undigested
   records, even if all its peers were doing the same. They now stay until it is dismissed. The price: they take up journal space until the
   primary has three sound copies, and for good if it says to keep the copy.
6. **A forked stream erased the true one.** If former copies took over under a restored map, the true
   copies were kept only until the fork had grown as long. The primary now also refuses whoever has
   committed a record of an older epoch beyond the start of its own.
7. **A change of copies could hang for good**, and with it the repair of a damaged primary. A
   newcomer is invited by being asked for a promise, and none was asked of a node that had answered
   nothing for a second. Seed 664 of the random test found this, beyond the 300 that run by default.

Four more stood open for a while, and [restoring.md](../restoring.md) tells how each was closed: the fork
of 6 itself, a volume's number given twice, a file made while `volume remove` ran, and giving up on a
node that is alive.

## Closed later

| hole | fix |
| --- | --- |
| A channel survived a return to the same program. A user whom `sudo` lets run some program as root could connect from that program first, and so be root on the mount. Reproduced: the test unlinked a file in a closed directory. | A channel speaks only for a process that has its *mark*, a POSIX timer that names it. `exec` deletes timers before it changes ids. This replaces the checks of 1 on the program and on who connected. |
| One user could take all 1,024 channels. | A user may hold seven for each that is still free, so 1,120 of what are now 1,280. All other user namespaces count as one user, since there one can have thousands of ids. |
| A process could slow the core with a huge mount table that it kept changing, or by connecting in a loop. | The table of another user namespace, whose paths were never served anyway, is not read. Greetings and other tables may take a tenth of the core's time for each user. Beyond that a connection is closed at once, which costs about what any call on the mount does. |
| A log's generation wrapped (after 16,384 steps, not 65,536 as this list said), and a stale leave to log writes then came round again and fenced its process. | It has a word of its own, of 64 bits. The bits in the tail now only fail a swap that races with a step. |

For the first we also weighed a ceiling: a channel never gets more than its process had when it
connected. That misses a worker that connects as root, drops that unseen, and comes back by `sudo`.
Files in `/proc` that are tied to the address space would tell of an `exec` too, but reading them
takes a lock that a page fault on the mount can hold, while it waits for this very thread.

## Open

The first was reproduced. The others were found by reading.

- **A directory that another machine has moved to a new parent can give `ESTALE`** to the first call
  on its new path. With one local process renaming a file between two other directories, 36 of 180
  `stat`s failed so, on a busy machine; with none, 0 of 322. We believe that the kernel must move the
  name that it remembers, only *tries* for the mount's rename lock, and retries once. The comparison
  with a local file system met this once, while other tests used its mount, and can again. It has not
  been given an excuse. [watches.md](../watches.md#what-is-left) says why the error stays.
- **A Dovecot lock file belongs to the session that last changed it.** If something on another machine
  touches or links it, it can be removed when *that* session ends, under a holder that is not fenced.
  Nor is a file counted as held if it gets such a name by `rename`. Dovecot does neither.

## Tried, and judged safe

| attack | why it fails |
| --- | --- |
| A child that drops its privileges writes into its parent's log | The mapping is not inherited, and the log's descriptor is closed once it is mapped. |
| A truncated log stops the next daemon from starting | It is mapped whatever its length, under the same guard. |
| Another process uses a knock, or a ticket's name | Both count only from the channel's own process, and the kernel caches no name. |
| The main thread exits as root, and another thread drops | A process without its main thread has no root directory in `/proc`, so it has no standing. |
| A descriptor's number is reused behind the library's back, as by `close_range` | Every call checks the inode and the tag of the open file. |
| A signal handler makes a call in the middle of another | The library waits for none of its own locks, and gives the call to the kernel. |
| A late verdict erases a copy that has been asked back | It must repeat a number that is dropped when the copy is wanted again. |
| A newcomer is erased while a roster that names it is on its way | The primary gives no verdict on one of its own peers, and its roster outranks any earlier. |
| The planner replaces a good copy with a worse one | It only asks. The old copy counts until the new ones have everything. |

# Attacking blanks, admission and the warden

A third independent review went through blanks, the holding back of heavy writes,
the channel's mark and shares, `fail_stop`, watches and the warden, and then tried them on a cluster.

## Found and fixed

The first four have tests in `tests/library`, which were seen to fail before their fixes.

1. **Any user could deadlock the core**, beyond the reach of `SIGKILL`. The core raises a blank's size
   itself, which takes a page's lock, in the belief that nobody reads a write-only file. But
   `POSIX_FADV_WILLNEED` does, and holds that lock until the core answers. Now such a read is refused
   on sight, and a second thread reads the mount's requests if the core has been in one raise for 50 ms.
   Leaving the raise to the warden would have been simpler, but an `open` and an append must wait
   for it, and saving such waits is what blanks are for. We did not build that. Nor is it enough to look
   first: the page is locked before its request exists. With 200 other calls queued ahead of the read,
   the append took 108 ms and all were answered (one run, on a busy machine).
2. **An unlock missed its lock.** A `flock` belongs to a handle, and a blank has two: the kernel's and
   the engine's. A lock that had been waited for was the first's, and `LOCK_UN` through the library
   was the second's. It succeeded, and the lock stayed until the close.
3. **A former owner could still `fchmod` a file**, through any descriptor, as the kernel judges that by
   the owner it last saw. It had always been so after a `chown` on another machine, and blanks brought
   it to one. The engine now checks too, for callers whose capabilities do not reach other users. That
   costs them a read of `/proc` for each change of mode, owner or times, which we have not measured.
4. **Any user could stop the core for as long as it liked**, by ringing the doorbell with a descriptor
   attached: a TCP socket with unsent bytes and `SO_LINGER`. The core's `recv` closed it. With a linger
   of 3 s, a `stat` took 3.05 s. The node's sockets now refuse descriptors.
5. **A blank's number comes round after 203 days.** Whoever had kept unbound blanks that long could
   have shared an inode with someone else's, and opened that file without the right to reach it. Each now has
   a generation. This one was only reasoned, as was its fix.

## Open

These were found by reading.

- If the daemon is killed in the very moment for which 1 holds it up, it never finishes dying, and the
  mount needs `umount -f`.
- 4 stands before Linux 6.16, which has no way to refuse a descriptor.
- An open of a blank through `/proc` that fails in the engine keeps its slot among the aliases until
  the next mount. A daemon that dies between its two ledgers' entries for one open or release keeps
  that file open for as long. No process can bring either about.
- Blanks in stock count as descriptors in flight of the node's user, 16 for each busy writer. That user's
  other programs cannot pass descriptors while these exceed their `RLIMIT_NOFILE`, unless they have
  `CAP_SYS_RESOURCE` or `CAP_SYS_ADMIN`.
- An opener that dies is not replaced until the daemon is. Opens are then slower, and no more.

## Tried, and judged safe

| attack | what happened, or why it fails |
| --- | --- |
| A write reaches the wrong file or is lost, when the daemon or the opener dies | Eight processes opened, appended to, synced and closed twelve files, a third of the writes raw. The daemon was killed six times, once with its opener frozen, and the opener was killed and frozen alone. Of 50,374 confirmed records none was missing, doubled or misplaced, no round took over 0.64 s, and no opener was left. |
| Ordinary programs meet a blank | `cp -a`, `tar`, `git`, a shell's `>>` and `flock`, and Python behaved as on a local disk, but for what semantics.md lists. SQLite's file was sound. |
| The core waits in `/proc` for a process whose `exec` waits for the core | With a process stopped in that close, `exe`, `root`, `cwd`, `fd`, `ns`, `status`, `timers`, `mountinfo` and `syscall` were all readable. That is on Linux 7.3 only. |
| A process takes its blanks early, and uses them | Every call on an unbound one is `ESTALE`, and it is bound only for its own channel's walk. |
| Another process, or the last daemon's opener, makes blanks | Only this daemon's opener is shown the directory, and its pid is never given up. |
| A held write is passed by its own unlock, close or exit | Any call of its process or through its handle admits it first, and so does the exit. |
| Holding writes back lets a logged write be overtaken | Only a write whose caller still waits is held. |
| A process has `fail_stop` kill another | The kernel names the thread, which cannot end while it waits. |

# Attacking heirs, fetches, rosters, staged imports and the compact map

A fourth reader, who had written none of it, went through the changes to the protocol since 83694af,
looking for the same things as the first, and for faults that now cost more time than they did.

## Found and fixed

Each has a test in `crates/engine/tests/directed`, which was seen to fail before its fix.

1. **A killed process's write outlasted its lock.** The kernel frees the locks without waiting for a
   call that was made through the library. If that write had been lost on its way, or was kept in a crowd
   on another file, it landed after the next holder had read. The first way is old; crowds added the
   second, and a fetch could do the same. A route now keeps an unlock behind its holder's earlier writes.
2. **A crowd on slow disks lost its session.** At five writes a commit, 300 writers need 60 commits. If
   those take a tenth of a second, the last writes meet their deadline, and everyone on their node who
   holds a lock in the volume is fenced. A write that has waited half a second now goes with the next commit.

## Open

- **Two nodes that are up may now wait for the third**, where they used to go on. It takes one copy that
  is dead, another that restarts and is away for a whole term, and the map out of reach meanwhile. That is
  what a reboot does if etcd shares the three servers and one is dead. It is the price of surviving a
  restore ([restoring.md](../restoring.md)), and `emberfs give-up` ends it.
- With one copy dead, a primary that was paused or cut off for a term is back after 0.4 or 0.5 s, and was
  after 0.1 or 0.2 s.
- The order of 1 holds within a volume, and for the process that took the lock. By reading, a lock in
  one volume does not wait for a write to another.

The first two are the main differences among 560 cases in the replication test's world, run before and
after: a pause, cut, restart or lost disk of seven lengths, on the primary or a replica, with the third
copy or the map well or not. With all three copies there, no case took more than 0.1 s longer.

## Tried, and judged safe

Seeds 300 to 10,299 of replication's random test passed, as did 3,000 contended seeds of the simulator.
So did `emberfs check` on three nodes, on five, and on three whose etcd was killed or frozen four times.
On five, at a load of about 150, two calls took over 5 s, the longer 5.7 s. The checker found no fault in
them, and we did not trace them. The rest is by reading.

| attack | why it fails |
| --- | --- |
| A lock is passed on, and the new primary gives it to somebody else | The heir is told only once the note that names it is committed, and every later note names it or its grant. |
| An heir is refused, and a takeover makes it the holder | A refusal waits for a note without it. A wait that times out ends the session. |
| An heir's leased write lands over a later one | The file waits for the heir's backlog as for its last writer's, and refuses it once it has gone on without. |
| A record lingers through a handover | Lingering ends when one begins. Otherwise it is lost like any uncommitted record, and its writer is fenced. |
| A fetch brings in bytes that have been overwritten | The tail keeps every change since the fetch began, and a fetch that holds it too long is not believed. |
| The cache that volumes share serves an earlier epoch | Each promotion gets a section of its own. |
| A question that is answered directly passes a logged write, a recall or the lease | It makes the same plan behind the same barriers, and goes the usual way if anything would wait. |
| A volume's creation or removal is cut short, and leaves a directory closed for good | A removal can be repeated. After a creation, `rmdir` works, and the command says so. |
| A crash while an import is put in place | It is whole and durable before the first step, and the copy is not read until the last. |
| A watch resumes over a restored etcd and misses that | It looks for its last news again, and lists everything if that has gone. |
| A node never hears where a volume has moved | Former holders pass it on, and in the end it reads the map. |

# Attacking the bypass, pieces, the early claim and restores

A fifth reader, who had written none of it, went through the changes to the protocol since dd7c415.

## Found and fixed

Each has a test that was seen to fail before its fix.

1. **A copy with different contents was trusted.** A replica had digested a record from memory, and was
   cut off before its checkpoint. The primary lost its disk, and the operator gave the replica up. It came
   back unrestarted, and was not stranded: only what it knew to be committed was compared with the breach.
   Now all that it cannot take back is.
2. **`confirm-map` waited for nobody if etcd had been started empty.** That is the first era again, in which
   no node checked in and all counted as heard. So what former copies had put back could be confirmed while
   the true ones were down. The first era is no longer an exception. The test shows the missing wait; the fork
   that could follow is only reasoned.
3. **A takeover needed room after all.** A replica with a full journal held committed pieces in memory. It
   could neither digest them nor write them, so its opening waited behind them for as long as the journal
   was full. Between primaries it now drops them, like all else that it has never acknowledged.
4. **Writes that failed could fill the journal.** Their pieces went ahead, and only a write that is made is
   paced. With digestion stopped, 300 of them left another's mail with `EIO`. While one write's pieces are
   unused, no other's now go ahead. That lasts 100 ms, or until paced records have used up their span, which
   in a journal of under 32 MB may take far less than the pieces did.

## Open

Found by reading, and not reproduced. Both cost only time.

- A claim lasts 0.75 s beyond its claimant's promise, and a voter's may end up to 1 s later than that. The
  claim is then made again, which loses the head start.
- A copy that has digested beyond the commit imports nothing until its next checkpoint. If its journal has
  emptied meanwhile and other volumes only trickle, that can be far off.

## Tried, and judged safe

All by reading.

| attack | why it fails |
| --- | --- |
| A rival wins while a bypassing batch is not durable | The replica votes with it, and a restart leaves all of it or none. This reading missed that the replica might be replaced before the primary hears of the batch, which 62632b8 mended. |
| Divergent records in the journal seem to follow such a batch | It ends in the primary's epoch, and theirs is older. |
| A digest, a survey, a snapshot or a new primary's tail begins or ends amid pieces | Each starts at a digest's end, and no digest ends there. |
| Pieces are joined to the wrong write | The primary holds their memory, and any unmarked record drops them. |
| A deposed primary drops its pieces, and so appends | Only a tick does that, and notices are taken before any tick. |
| A staged write is made in part or twice, after a doze or the daemon's death | A gap declines all that follows. A write that was taken and not answered gives `EIO`. |
| An early claim lets two leases overlap | Nobody seals before its own promise ends, and a primary that steps down is bound by its lease. |
| An asynchronous write lands after the next daemon has read the journal | It holds the file's lock. Only one is in flight, and its error or short count is handled as before. |

Not reached: a hostile process against a running node's staged writes, the asynchronous flush under a real power
cut or on file systems other than the tests', and versions of etcd whose restore might keep its log.

# Attacking blinding, the warden's process, readable blanks and trails

Mostly with small programs on `emberfs dev`, on a busy machine. Each fix has a test that failed before it,
but for the fourth, whose evidence is its figures.

## Found and fixed

1. **A node with thousands of open files did not get through a takeover.** With 6,000, every call on the
   volume still gave `EIO` nine seconds after the kill. The new primary has each file looked up, and those
   lookups wait until the warden's deadline is put off. All 256 of its threads waited so, and none was left to
   read that order. One now stays at the desk. Files that somebody waits for are revealed first.
2. **Old pages outlasted a frozen daemon**, with 3,000 files in the page cache. Each file had a thread, so each
   seemed slow and was cut into more threads, and the blinding came late. One thread now sweeps 64 files.
3. **A killed warden left an empty directory.** The supervisor unmounted, so every name gave `ENOENT`. The dead
   mount now stays, and gives `ENOTCONN`.
4. **Truncating a shared file took a second**, as the audit saw. Its reply was held for a refresh, whose lookups
   the kernel does not keep until it has that reply. Forty processes on four mounts, a fifth of whose calls
   truncate, made 266 calls in 8 s, and 32,483 afterwards (one run each).
5. **`sendfile` gave zeros after a blind spell or a restart**, as the audit saw too. The kernel takes a lookup's
   size before it drops the pages. Reading a delayed page again was not enough: one run in about fifty still had
   zeros. Now the warden's lookups also show no size beyond a padded page, and a refresh raises the rest.
   Our first such cap outlived the watch and gave an old end of file, which an existing test caught. A reveal
   could also fail behind a page that was being read, since every lookup brought a new `mtime`.

## Open

- `FIONREAD`, and a lock whose range is counted from `SEEK_END`, go by the size that the kernel last saw. On a
  file that the library opened that is old. On a blind file it should be huge, which we did not try.
- `F_GETFL` through the library hides a program's own `O_NOFOLLOW` on a file that can be read.
- Revealing 6,000 files took over a second, and an append that begins on one meanwhile gets `EIO`. With pages
  of them all, a takeover's first call took 3.6 to 3.9 s, and once, under more load, calls gave `EIO` for a
  moment. We did not find at how many files blinding outlasts its half second.
- By reading: under `RLIMIT_FSIZE`, an append on a blind file raises `SIGXFSZ` as well.

## Tried, and held

| attack | what was seen |
| --- | --- |
| Fifteen kinds of call in loops, through a takeover (with and without the library), five handovers and short pauses | No error, no huge size or offset, no short `sendfile`, and no fault in a mapping. |
| The same, with the node cut off or its daemon restarted | Only `EIO`, and `SIGBUS` in the mapping of a node that was cut off for 5 s. Nothing stayed blind. |
| All of a node's processes frozen; its opener frozen and killed; its daemon killed under a frozen warden and supervisor | No wrong answer, and nothing hung afterwards. |
| Raw reads, stdio, `sendfile`, `splice`, `copy_file_range`, mappings, four kinds of lock, `/dev/fd` and `exec` on blanks and tickets, compared with tmpfs | The same, but for the above and what semantics.md says of raw appends and of a blank's mappings. |
| A trail's directory moved, removed, replaced or closed from another machine; a change of user | The same as tmpfs. |

Not reached: trails across a takeover, a new volume or a mount, and a read at the end of a file whose write
is then lost (all by reading only); the guesses of `stalls.rs` under two faults; and io_uring.

# Attacking the rules for damage

An independent review read R17 to R19, and then damaged about fifty real clusters of three nodes.
Most held 1,500 fsynced messages, of which the last 20 were only in the journals. The files were read back and
compared, and `fsck` had to pass. No run gave a wrong byte, an absent file or a panic. Three kinds of damage
left a volume unavailable although all of its data was there, and repair was far slower than it should be.

## Found and fixed

Each has a test that was seen to fail before its fix.

1. **Data disks that were missing at one boot were never trusted again**, if the journals were on other devices.
   The copy erased its mark when it found no shared area, so `accept-loss` was the only way on, even after
   the disks had returned. The tests had always hidden the journal and the shared area together. Now the mark
   stays, with the checkpoint and the end of the log in it, and each start compares those with what it finds.
2. **One bad bit in a journal's label cost the whole journal**, since the label holds the salt of every
   checksum. Two such bits stopped the volume. Each anchor's page now holds a copy of the label.
3. **One bad bit in RocksDB's `MANIFEST` or `CURRENT` cost the whole store.** Three such bits left nothing
   that emberfs could read. The manifest now has a spare copy, to which only its new bytes are appended. It is
   restored before every start, because RocksDB opens a truncated manifest without an error and deletes the newer tables.
4. **`fsck` had only 64 blocks of each copy repaired**, although it said that all were being repaired. It passed on
   only the blocks that it named, and left the rest to the slow background scrub. `emberfs check --seed 1313`
   found this: after about a thousand blocks had been damaged on each copy, a minute of `fsck` runs did not
   repair them all. Now each block is reported as soon as it is found.
5. **A daemon that restarted to rebuild its index could fail to start.** The lock on the recovery table was still
   held 30 ms after the old daemon had exited, probably by its mapping. `a_bad_bit_in_each_index_costs_no_message`
   failed so in four of ten runs side by side. The daemon now waits up to 3 s for that lock.

## Open

[Known issues](../../docs/known-issues.md) lists these.

- With one node dead, a bad bit in the primary's index stopped the volume until that node returned. The
  same bit on the replica did not. The primary could hand over before it restarts, but the simulator never runs
  an engine on a store that it knows to be damaged, so we did not add that path untested.
- One block that was damaged on all three copies made every backup of the volume fail.
- A node with a damaged journal and a full disk did not start, nor did one with a damaged `identity.toml`.
- `fsck` passed over a bad bit in an index block that was still cached.
- A data directory of mode 1777, which is the default for a tmpfs, is refused, because it may be `/tmp`.

## Tried, and held

| attack | what was seen |
| --- | --- |
| Bits flipped in the rows or the footer of tables, or a table deleted or cut short, on three copies; a bit on two copies without spares while the third was away | Every file was read. |
| The same with a 6 MB table: bits on three copies, and the table deleted on two | Every file of a sample of 5,000 was read, and the directory listed them. |
| Bits flipped in `OPTIONS` and `IDENTITY`, or in the newer anchor, on three copies | Nothing was lost. |
| Segments deleted or cut in half on two copies; a bit in every megabyte on three, or on two with the third away | Every file was read. Repairing a whole 32 MB segment took about 20 s on a busy machine. |
| The header or the body of a journal entry on three copies, or on two with the third away | Every file was read. |
| 150 bits flipped in the three nodes' segments while six processes appended, fsynced and read | No call failed. |
| One block damaged on two copies while the third was dead | That file gave `EIO` until the third returned, and then all three healed. |
| One empty disk, and a different bad block on each other copy | Every file was read. |
| Two or three data directories removed, and brought back after a start without them | `EIO` and a message from `status`, and then every file. |
| A backup with a different bad block on each copy | The restored files were all correct. |
| A primary's disk filled by another program, and the node restarted on it | No call failed. |
| Two loops of `dd` over one 32 MiB file for 25 s, on disks of 1 GB | 274 passes, and no error. |

# Attacking lazy descriptors, the cache in the process and the routes to shards

An independent review read the library and its server, and compared small programs on ext4, on the
mount and under the library. The cluster had three nodes and ten volumes. Every fault was in the library's
handling of libc. None was found in the cache or in the routes.

## Found and fixed

Each has a test in `library/corners`, which fails without its fix.

1. **`nftw` with `FTW_CHDIR` sent relative paths to the wrong directory.** libc changed the kernel's working
   directory, and the library kept its lazy one. A callback that removed a file by its name removed the file of that
   name in the directory where the program had been. After `nftw` or `fts_open` the working directory now stays real.
2. **`dup2` onto a descriptor that other threads were writing**, as in log rotation, gave them `EBADF`, and left
   holes: a write took its offset from one file and went to the other. In a process with threads, both descriptors
   are now upgraded, new calls go to the kernel, and calls under way are waited for.
3. **A close kept an `fcntl` lock** that had been left to the kernel, such as one counted from `SEEK_END`.
4. **A close kept an `fcntl` lock while eight waiting threads held the ring's slots.** The descriptor is now upgraded,
   so that the kernel's close drops the lock.
5. **A pending `pthread_cancel` aborted the process** in an upgrade, which closes a descriptor through libc.
6. **`select` crashed** when its count was larger than its sets, as with `getdtablesize()`. The kernel allows that.
7. **`copy_file_range` from a file in `/proc` copied nothing, and gave no error.** Between a mount and another
   file system it now gives `EXDEV`, as the kernel does.
8. **`send`, `getsockopt`, `tcgetattr` and others met the placeholder**, and `sendto` missed the lazy working directory.
9. **With real descriptors, `open` failed where the kernel's succeeds**: on the last free descriptor, after creating
   the file, and on a directory beneath a closed one or deeper than `PATH_MAX`.

## Open

[known-issues.md](../../docs/known-issues.md) and [semantics.md](../../docs/semantics.md#lazy-descriptors) have those that matter.

- A write by root through a lazy descriptor clears set-id bits that were set after the `open`.
- In a lazy working directory that has been removed, `..` gives `ENOENT`, and a child starts in `/proc/tty/ldisc`.
- `F_GETFL` on an upgraded descriptor can lack `O_NOFOLLOW`, or show `O_DIRECTORY` unasked.
- Where two errors apply, `rename` and `sendfile` may give the other one. `sendfile` from a file to itself can copy less.
- By reading: a signal handler that closes and reuses the descriptor of a write that it interrupts, an upgrade after `setuid` when the
  mount point's path is closed, and the limit of 1,280 channels, which now counts each shard of a process.

## Tried, and held

| attack | what was seen |
| --- | --- |
| 18,000 random calls on paths and descriptors in four volumes, with symbolic links and `..` between them, two users, and all three kinds of descriptor, compared with the mount | Three differences, all listed above. |
| `cp -a`, `tar`, `rsync`, `find -L`, `git`, `make`, three SQLite writers on two nodes, Perl and Python, in bash and dash with redirections | The right results. |
| Readers on three nodes checked bytes, sizes, names and listings against the last fsync, through pauses, restarts, a cut and takeovers | Nothing stale in 535,000 rounds. |
| Six processes opened, unlinked, forked and counted under a lock, through six daemon restarts and two pauses | No wrong byte, and no count given twice in 2,246. Only `EIO`. |
| Twelve threads on their own descriptors, under a signal every 0.5 ms of CPU time whose handler opens and writes, beside `fork`, `vfork` and `posix_spawn` | No wrong offset, no error and no hang. |
| Volumes created and removed on another node, beside cached lookups; lazy working directories in fixed directories | The same answers as the mount. |
| `link`, `chmod`, `chown` and times on another user's file; `lchmod` on a symbolic link | The same as ext4. |
| `emberfs check --way library --volumes 10`, once each with lazy, real and mixed descriptors | Every promise held. |

Not reached: new attacks by a hostile process (the existing ones pass, but use one shard), a whole machine paused
(the existing test passes), and io_uring.

# Attacking revocation, renewal and the rotation of the authority

An independent review listed the promises in SECURITY.md, deploy.md and the runbook, and attacked each on local
clusters with TLS and authentication in etcd 3.4.23.

## Found and fixed

The first six have tests in `crates/cli/tests/operating/keys.rs`.

1. **A stolen authority disabled revocation for good.** The thief signed a list with the greatest number, and `keys revoke`
   copied that number. Even after a rotation, no later list could exceed it. The nodes kept answering a revoked certificate,
   while the command said that all refused it. The directory now follows the map's number only up to half the range.
2. **A rotation from an old backup gave a thief's user back in etcd.** Once the new key existed, the map's list no longer
   counted, so its revocations were lost. The nodes then refused every later list. `keys rotate` now merges that list first.
3. **`keys revoke` reported success for a node whose certificate was not in `issued.toml`**, though the node kept working. Such a
   node did not hold up `retire` either, which would have cut it off. Every node that answers is now checked.
4. **`--remote` ran its commands on a revoked server**, which was still active in the map and listening.
5. **`enroll --renew` let a revoked node back in**, as the runbook's loop over all nodes would do in a rotation. It now refuses.
6. **A user that was added to etcd without its role never got one**, so an interrupted `keys revoke` could lock a node out of the map.
7. By reading: if one read of the map failed, `keys revoke` from an old backup also gave revoked users back. `update_etcd` went on
   to restart the other members after one had failed to start. A refused `keys reload` did not say that new connections to
   etcd use the bad files.

## Open

- **Deleting a user does not keep a certificate out of etcd 3.4.23.** A `Put` inside a transaction inside another is not checked.
  Sent with `curl --http2`, it wrote outside the cluster's prefix before the revocation, and to the map after it. etcd refused
  the connection once it had been restarted with the list. The documents had promised more, and now require that restart.
- `volume create` put copies on a revoked node that still listened, and `rebalance` was still waiting for it after 25 s. Both
  probe with a plain TCP connection. An authenticated probe would count a slow node as down, so the runbook gives the order instead.
- By reading: two nodes whose lists each lack a revocation of the other's overwrite the map's list in turn, without end.

## Tried, and held

| attack | what was seen |
| --- | --- |
| Revoking a running primary, and enrolling it again | Another node took over with the confirmed file. The revoked node got `EIO`, and came back without a restart. |
| Three renewals and two revocations at once | Every certificate was recorded, and `keys check` passed after the reloads. |
| `keys rotate` and `keys retire`, killed after 0, 2, 4 ms and so on until they took effect | The directory stayed usable, and the rotation finished. |
| A node that was down for a whole rotation, and one that was restarted instead of reloaded | Both joined again by the runbook's steps. |
| By reading: resumed TLS sessions, a node's certificate used as an authority, and a revocation during a handshake or a handoff between shards | Resumption is off, the chain is refused, and each shard checks the certificate when the hello arrives. |

# Attacking upgrades

An independent review listed the promises of R20, the runbook and "Changing a format", and tried to break
them on three local nodes, with the two builds of `make build next`.

The promises are these. Two releases run together, and any node can be rolled back until `finalize`. That command is refused
while a node is down or old. Afterwards no old release gets or opens newer data, and its refusal damages nothing. An old
supervisor and an old library work with a new daemon. Later releases open earlier backups. No format changes unnoticed.

## Found and fixed

The stand-in for the next release adds nothing to backups or to the recovery table. So the tests of 1 and 2 write the
unknown bytes themselves. Both were seen to fail before their fixes.

1. **An old `prune` would delete a later release's expired backups without looking for a good successor.** A manifest that was
   authentic but did not decode counted as damaged. It now stops the command, with advice to upgrade.
2. **An old supervisor would drop a later release's fences.** It keeps its release through reloads, and when it stopped it
   cleared each entry of the recovery table that it could not decode. It now keeps them.
3. **`status --cluster` did not say that a node was refused for its release.** It blamed the network, and
   suggested `give-up` or `node drain`. It now names the node and the version to install.
4. **The golden files missed much that outlives a reload.** A change to the size of the recovery table would have emptied it
   silently, and one to the names of process logs would have hidden their writes. A shorter lease term would have let an old
   primary answer after a takeover. These are now guarded, as are the probes, write tokens, exec cookie and size limits.
5. **The advice for a damaged `identity.toml` broke R20.** It was to delete the file, which resets the cluster version. With the
   other upgraded node given up, that node sent newer data to an old one, which took it for damage and restarted to rebuild its
   index. Nothing was lost. The advice is now to copy a peer's file.

[Known issues](../../docs/known-issues.md) lists what is left of 3, 4 and 5, and two limits that only a future release can meet: a new
node can finalize a cluster, and an old command can drop new fields from the map.

## Tried, and held

| attack | what was seen |
| --- | --- |
| A node rolled back 0 to 150 ms after `finalize` began, under fsynced appends, four times | The old build refused its disk, and the new one then started. None of 7,436 confirmed appends was lost. |
| The node that served `finalize` killed at the same moments | All nodes stayed at version 1, or all reached 2. Running it again worked. None of 1,716 appends was lost. |
| A node that was down during `finalize` returned with the old build | It gave `EIO`, and caught up once it was upgraded. |
| A map from before `finalize` restored, and a disk wiped | Every node was at version 2, and the file was whole. |
| Every `identity.toml` deleted to undo `finalize` | The old build did not start, and the new one read the file. |
| A full backup at version 1 and an incremental one at 2 | The old build verified and restored them. |

Not reached: etcd, power cuts, and a library of another protocol, which the stand-in does not have. The existing test of an
old library in a running process passes.
