# The journal

One page for each decision: the problem, what was tried with its numbers, and what we got wrong.
The code, its reviews and these pages are the work of language models. An *independent* review or check was made by one that had not written what it examined.

## The fsync

- [What the benchmarks time](benchmarks.md)
- [A benchmark of a server's whole load](server-load.md)
- [Where the time goes, with every server loaded](where-the-time-goes.md)
- [Brief leases](brief-leases.md)
- [Large messages at a distance](large-messages-at-a-distance.md)
- [Fewer waits for each action of a mail process](fewer-waits.md)
- [Where the tail of a server's load comes from](server-tail.md)
- [The tail of a commit on disk](disk-tail.md)
- [Commits go ahead of walks and reads](commits-go-first.md)
- [Two polling threads, and more only in a burst](two-polling-threads.md)
- [Cutting the engine's work for each call](work-per-call.md), and [a further tenth](cheaper-calls.md)
- [Callers poll only near a commit's expected end](polling-near-the-end.md)
- [Background work in the tail of a commit](background-io.md)
- [Background threads in the tail of a commit](background-threads.md)
- [Mail's tail beside a backup](backup-tail.md)
- [Flushes for records that nobody awaits](unawaited-records.md)
- [Fewer messages for each commit](trailing-replicas.md)
- [Checkpoints in the tail of a commit](checkpoint-tail.md)
- [Profile-guided optimization, and huge pages](guided-optimization.md)
- [Spreading shards early, and short time slices](spreading-early.md)
- [Covering for an engine thread](covering-for-a-thread.md)
- [What many volumes cost, and what limits a burst](many-volumes-cost.md)
- [Idle processes](idle-processes.md)
- [A reload in a crowd, and what polls cost](reload-in-a-crowd.md)
- [Polls without the node, and a crowd's quicker return](polls-without-the-node.md)
- [Renewing credentials](renewing-credentials.md)
- [Callers never yield](never-yielding.md)
- [Polling on a machine whose cores are all busy](polling-when-busy.md)
- [The pace: when to poll, and when to work to a beat](pace.md)
- [Polite polling, and the worst second](polite-polling.md)
- [What the fixes cost, and what the first speed work gained](scorecards.md)
- [What the fixes since release 0.4.0 cost](cost-of-correctness.md)
- [The build](build.md)
- [Tests that failed by chance](flaky-tests.md)
- [The baseline](baseline.md)
- [The core loop: one thread, and how it waits](core-loop.md)
- [Shards: one node on many cores](shards.md)
- [Where the engine's time goes under Dovecot and under a burst](engine-time.md)
- [A walk in a pure crate, answered without a queue](direct-answers.md)
- [An account of the engine thread's time](engine-accounts.md)
- [Fewer round trips, and what a process's lease could gain](round-trips.md)
- [A guest confirms once for each system call](confirming-once.md)
- [Who gets the processor while a caller waits](waiting.md)
- [Flushing the journal: `msync` or direct writes](flushing.md)
- [One flush for a commit: the mirror](one-flush.md)
- [Waiting for the disk](waiting-for-the-disk.md)
- [Waking the flusher](waking-the-flusher.md)
- [The journal's format, and how its space comes back](journal-format.md)
- [Links between nodes](links.md)
- [Execute at once, and hold the answer](answers-wait-not-calls.md)
- [Bursts, and pacing](bursts.md)
- [Three throttles, or one fair queue](throttles.md)
- [A burst that outlasts the disk](sustained-bursts.md)
- [A burst of small deliveries](small-bursts.md)
- [Cold mailboxes, and what the core does for a call](cold-mailboxes.md)
- [Logging appends](logged-appends.md)
- [Logs that grew by small appends](aged-logs.md)
- [Speed before release 0.3, and the targets that it missed](performance-figures.md)
- [The runs behind the figures of release 0.6.0](figures-of-0.6.md)

## The two ways in

- [The mount](fuse.md)
- [The tail of an append on the bare mount](bare-mount-tail.md)
- [Keeping the kernel's memory true](watches.md)
- [inotify across machines](inotify.md)
- [Who ends the mount of a node that is killed](holder.md)
- [A `fuseblk` mount, for `sync` and `syncfs`](fuseblk.md)
- [Cyrus, and read-only shared mappings](cyrus.md)
- [What routing a user costs](routing-users.md)
- [Failing the mail service over with the files](mail-failover.md)
- [What limits Dovecot's IMAP mix](dovecot-logins.md)
- [Everyday loads, beside release 0.3 and ext4](everyday-loads.md)
- [Containers](containers.md)
- [The client library](client-library.md)
- [Opening a file without the kernel](blanks.md), replaced by [lazy descriptors](lazy-descriptors.md)
- [The cache in the process](process-cache.md)
- [Resuming callbacks after a takeover](resuming-callbacks.md)
- [Does the backlog shrink after a stall?](backlog-after-a-stall.md)
- [Extended attributes and holes](extended-attributes.md)
- [Real mail software](mail.md)
- [What the Dovecots pass to each other](between-dovecots.md)
- [Skipping UIDs after a return to a backup](skipping-uids.md)
- [What bounds a Maildir delivery, and Dovecot's](deliveries.md)
- [The three commits of a Dovecot delivery](dovecot-commits.md)
- [Deferring the commits of links, renames and closes](deferring.md)
- [A delivery's fourth commit, and a delivery with only one](one-commit.md)
- [A guest's confirmations: as debts, or until the next pause](guest-debts.md)
- [A delivery away from the primary](far-deliveries.md)
- [Counting the commits and round trips of everyday operations](operations.md)
- [One lock for each lazy file](lazy-file-locks.md)
- [One configuration of the mount](one-configuration.md)
- [Linux 6.12 as the floor](linux-6.12.md)
- [File handles that last](file-handles.md)
- [Refusing mappings](refusing-mappings.md)

## Sharing files

- [File leases are held by nodes, and survive a takeover by validation](file-leases.md)
- [What an fsync covers on another machine](numbered-losses.md)
- [A hot file: move the lease, or send the operation?](hot-files.md)
- [A lock belongs to a family, and callers have one owner](lock-families.md)
- [A suspect belongs to the family](strays.md)
- [Fair locks that add no deadlock](lock-fairness.md)
- [Passing a lock on without a commit](lock-handover.md)

## Copies

- [Replication: one way for an epoch to begin](replication.md)
- [Five seconds, for a call whose beginning cannot be seen](deadlines.md)
- [Imports: never give up a state before the next is whole](imports.md)
- [Damage: never restart empty, and repair by the block](damage.md)
- [Full journals: no deadlock, and no node left waiting](full-journals.md)
- [One budget for a node's digest thread, and one for its records](one-budget-for-the-disk.md)
- [Full and slow disks: carry on without them](sick-disks.md)
- [Stragglers: a slow primary hands over](stragglers.md)
- [Load must not chase a volume](flapping.md)
- [A call that waits behind others does not fail](waiting-in-line.md)
- [One budget for each link](link-budgets.md)
- [Seal early, vote late](sealing-early.md)
- [A shorter term when a takeover would be slow](short-terms.md)
- [The primary's view of a volume](volume-tail.md)
- [The shared area: where the contents of files live](shared-area.md)
- [Cleaning segments](cleaning.md)
- [Packs: old contents on slow disks](packs.md)
- [Slow disks: failing alone, and rebuilding from whole packs](slow-disks.md)
- [Rebuilds beside mail, and rebuilds that resume](rebuilds.md)
- [Upgrades: the version travels with the data](upgrades.md)
- [The worst second of a long run](stalls.md)
- [Figures for takeover, rejoin and a hot file](takeover-figures.md)
- [One deadline for a system call, and a timeout that fails only that call](one-deadline.md)
- [Needless errors and long calls when faults overlap](overlapping-faults.md)
- [A watchdog for a frozen daemon](watchdog.md)
- [Nodes that stop together](stopping-together.md)
- [A restarted daemon releases its predecessor's leases](early-release.md)
- [A catch-up costs what changed](catching-up.md)
- [Background work that follows the size of the node](background-work.md)
- [Thin copies: staying writable after a second fault](thin-copies.md)
- [A thin copy lets a full one win](thin-copies-in-elections.md)
- [A thin copy stays thin until it is whole](filling-in-thin-copies.md)
- [A site and then a server, with every server at its peak](two-losses-at-the-peak.md)
- [A node without its copies serves as a client](absent-copies.md)
- [Retiring protocol version 1, and migrating a cluster of release 0.2](migration.md)
- [What release 0.3 changed](release-0.3.md)

## The fleet

- [The map: a swap that nobody can hold up](map.md)
- [A map that goes back in time](restoring.md)
- [Finishing every repair](finishing-repairs.md)
- [Placement, repair, and a node that does not notice the fleet](placement.md)
- [The lease term as a setting](lease-term.md)
- [Sites above racks](sites.md)
- [Balance: leveling without sites, and weighing load and bytes](balance.md)
- [The operators' commands at 10,000 volumes](commands-at-size.md)
- [The claims of a lost site](batched-claims.md)
- [Seeing a running cluster](operating.md)
- [The health of the whole cluster](cluster-status.md)
- [Every `EIO` has a cause](eio-causes.md)
- [Backups: our own format, and not restic's](backups.md)
- [What a local user could do, and what the kernel lets us refuse](local-users.md)
- [Noticing a restore of etcd without asking etcd (V8)](watermarks.md)
- [Noticing that a journal has gone back (U5, S9r)](journal-watermarks.md)
- [Checking a node's age in every election, and having its peers remember it (DK7, U5)](age-checks.md)
- [Running beside only the last release](one-release-back.md)
- [Old formats are converted as they are read](converting-on-reading.md)
- [The trash, and sets of backups](trash.md)
- [A backup visits what changed](logged-backups.md)
- [Quick backups, and the check as a job of its own](quick-backups.md)
- [Browsing, rolling back and holding](browsing-backups.md)
- [Holds in a store without conditional writes](holds-without-conditional-writes.md)
- [Backups at size, and at a distance](backups-at-size.md)
- [A standby region](standby.md)
- [A promotion as a state machine](promotion.md)
- [Splicing a damaged index](splicing.md)
- [Erasing a user](erasure.md)
- [Settings, `du`, and the speed of a restore](operators-day.md)
- [Experiments at scale, before release 0.3](scale-experiments.md), and [the figures up to release 0.4](scale-figures.md)
- [Nodes that hold no copies](client-nodes.md)

## How we know

- [The simulator, and what it found](simulator.md)
- [Mending the checkers](mending-the-checkers.md)
- [Two small models, checked in every state](model.md)
- [Checking the promises on real nodes](check.md)
- [Clusters for tests: the real command, and nothing left behind](test-clusters.md)
- [A tree that a storage engineer can read](readability.md)
- [Attacking replication and the engine by reading](checks/attacks.md)
- [Fault tests that were changed, and whether they are as strict](checks/changed-tests.md)
- [What was weakened between releases 0.3 and 0.4](checks/what-was-weakened.md)
- [Auditing the promises on separate machines](checks/audit.md)
- [From empty servers to moved mail](way-in.md)
- [Revoking keys, and rotating the authority](keys.md)
- [What would catch a breach of each promise, at release 0.3](checks-by-promise.md)

## Bugs

A review of 3d6dfa5 confirmed over a hundred bugs. Each that has been fixed, or attempted, has a page: how it showed, its cause, the fix, its
test and its cost. An id is the letter of the review's area and a number. [The known issues](../docs/known-issues.md) list those that are open.

- [The promises, checked after the first fixes](checks/promise-check-1.md)
- [The second check of the promises after the review](checks/promise-check-2.md)
- [The third check of the promises after the review](checks/promise-check-3.md)
- [The fourth check of the promises after the review](checks/promise-check-4.md)
- [The fifth check of the promises](checks/promise-check-5.md)
- [The sixth check of the promises](checks/promise-check-6.md)
- [The seventh check of the promises](checks/promise-check-7.md)
- [The eighth check of the promises](checks/promise-check-8.md)
- [The ninth check of the promises](checks/promise-check-9.md)
- [The tenth check of the promises](checks/promise-check-10.md)
- [The eleventh check of the promises](checks/promise-check-11.md)
- [The twelfth check of the promises](checks/promise-check-12.md)
- [The thirteenth check of the promises, which only read code](checks/promise-check-13.md)
- [The fourteenth check of the promises, and the bugs that were planted for the audit](checks/promise-check-14.md)
- [The fifteenth check: clients, handles, the standby, and why waits for locks fail](checks/promise-check-15.md)
- [The sixteenth check: release 0.6, on one machine and on 48](checks/promise-check-16.md)
- [The seventeenth check: the start of release 0.7](checks/promise-check-17.md)
- [Release 0.6 on 24 separate machines](checks/24-machines.md)
- [The fleet, after the work on speed](checks/fleet-after-batching.md)
- [Failed changes, the end of a watch, and the library's own close](checks/failed-changes-and-ended-watches.md)
- [An attack on backups, the trash, and the upgrade from release 0.3](checks/backups-trash-and-upgrade.md)
- [An attack on fsync, locks, the mount and descriptors](checks/calls-after-release-0.3.md)
- [An attack on guests, watches, mappings and sites](checks/guests-watches-and-sites.md)
- [A check of provisional opens, cached names and polls](checks/provisional-opens-and-cached-names.md)
- [A check of renewed entries, a short lease term, hard links, V24 and V1](checks/renewed-entries-and-hard-links.md)
- [An attack on channels, and on the upgrade from 0.3's library](checks/channels.md)
- [The operator's day, from the manual alone](checks/operators-day.md)
- [A fresh clone, its packages, and the last changes for operators](checks/fresh-clone.md)
- [A check of dead callers' changes, the watchdog and pauses](checks/dead-callers-and-the-watchdog.md)
- [A check of logged appends](checks/logged-appends.md)
- [A check of slow disks](checks/slow-disks.md)
- [A server with 5 and 50 million files](checks/large-server.md)
- [A check of logged backups, purges, splices and the cleaner](checks/logged-backups-and-splices.md)
- [What happens at each limit](checks/limits.md)
- [Simulating a process's life](simulated-processes.md)
- [An attack on locks' families](checks/lock-families.md)
- [An attack on thin copies](checks/thin-copies.md)
- [What the fixes cost in speed](cost-of-the-fixes.md)
- [C1. While one server is dead, a restart of a second stops the volume](bugs/c1-restart-beside-dead-node.md)
- [C2. A reload during a rebuild did not hand over](bugs/c2-reload-during-rebuild.md)
- [C3. One volume without a quorum blocked every other rebuild on its primary](bugs/c3-lost-volume-blocks-rebuilds.md)
- [C4. A new copy that answered only heartbeats was never given up](bugs/c4-silent-new-copy.md)
- [C5. A paused virtual machine whose clock also stops serves stale data](bugs/c5-paused-clock.md)
- [C5 again. A late call outlasted its lock if a primary and its replica were paused together](bugs/c5-all-clocks-stop.md)
- [C5 again. The causal clock fell short after a restart or a leap](bugs/c5-causal-clock-falls-short.md)
- [C6. After `accept-loss`, a node gets `EIO` for good, or a lock stays held](bugs/c6-sessions-outlive-a-loss.md)
- [C7. A node that was given up could overwrite committed records](bugs/c7-given-up-node-overwrites.md)
- [C8. One replica that cannot reach etcd blocks a takeover](bugs/c8-replica-without-etcd-blocks-takeover.md)
- [C9. A cut between two replicas makes a planned handover an outage of 3 s](bugs/c9-handover-is-undone.md)
- [C10. A replica said "healthy" while its volume had no primary](bugs/c10-replica-says-healthy.md)
- [C11. A handover that loses etcd before its claim leaves the volume down](bugs/c11-handover-loses-map.md)
- [C11. `accept-loss` truncates a returning disk, chooses an unreadable copy, and reuses inode numbers](bugs/c11-after-accept-loss.md)
- [C12. A quiet shard stayed on a slow disk](bugs/c12-quiet-shard-stays-on-slow-disk.md)
- [C15. A handover restarted the wait for an unreachable node](bugs/c15-handover-restarts-wait.md)
- [E1. A killed writer's later write lands without its earlier one](bugs/e1-killed-writer-leaves-gap.md)
- [E2. A node that has not heard of a volume hides fsynced mail](bugs/e2-old-map-hides-mail.md)
- [E3. A killed lock holder's change lands under the next holder's lock](bugs/e3-dead-holder-changes-file.md)
- [E4. A killed waiter is given an `fcntl` lock, and keeps it](bugs/e4-dead-waiter-keeps-lock.md)
- [E5. The sticky bit does not hold between machines](bugs/e5-sticky-bit-between-machines.md)
- [E6, L4. Any user can take away all of a node's locks on a volume](bugs/e6-refused-unlock-ends-session.md)
- [E7. 4,096 waits for a lock stop a volume on that node](bugs/e7-lock-waits-stop-volume.md)
- [E9. An append is made twice](bugs/e9-append-made-twice.md)
- [E10a. A process that had inherited a `flock` lost it without being fenced](bugs/e10a-inherited-lock-is-not-fenced.md)
- [E10b. A writer's one error went to another file, and its next write followed a lost one](bugs/e10b-error-spent-on-another-file.md)
- [E10c. An fsync on a node that had been away succeeded over a lost write](bugs/e10c-node-that-was-away.md)
- [E10c. An fsync on another machine succeeded although a leased write was lost](bugs/e10c-fsync-passes-lost-leased-write.md)
- [E10d. An fsync succeeded although the rename that it waited for was lost](bugs/e10d-fsync-passes-lost-rename.md)
- [E11. One user's open files stopped all locking on a node](bugs/e11-open-files-stop-locks.md)
- [E12. Overwriting a sparse file gives `EDQUOT`](bugs/e12-overwrite-gives-edquot.md)
- [E13. One user's threads fill the daemon's memory](bugs/e13-threads-fill-memory.md)
- [E14. A lock file had two holders or outlived its own, and a removed file was not reclaimed](bugs/e14-lock-files-and-orphans.md)
- [E15, K28. A lock file had two holders if its maker's node did not list its name](bugs/e15-lock-files-differ-between-nodes.md)
- [E16. Beyond 32,768 fenced files, an fsync succeeded on a file that had lost a write](bugs/e16-fences-are-forgotten.md)
- [E17. Each later primary reported a lost lease holder again](bugs/e17-lost-holder-reported-again.md)
- [F1. A reader lost its lock, and no call told it](bugs/f1-lost-lock-goes-unnoticed.md)
- [F2. The mount hangs for ever if the daemon and the invalidator are killed together](bugs/f2-killed-pair-hangs-mount.md)
- [F3. During a truncate, `sendfile` gives zeros in place of all that is being cut off](bugs/f3-truncate-sends-zeros.md)
- [F4. Killing only the invalidator leaves stale bytes for good](bugs/f4-killed-invalidator-leaves-stale-bytes.md)
- [F5. A `fallocate` during a takeover stalls, fails, and fences its neighbours](bugs/f5-fallocate-stalls-takeover.md)
- [F6. A process that has released its byte-range lock is still fenced](bugs/f6-released-range-fences.md)
- [F7. Under the library, `sendfile` gives parts of two writes](bugs/f7-sendfile-tears-writes.md)
- [F8. `ESTALE` below a directory that another machine has moved](bugs/f8-moved-directory-estale.md)
- [F9. A `fail_stop` program sees `EIO`, and other programs see `EBADF`](bugs/f9-fail-stop-sees-eio.md)
- [F10. A takeover once failed an `fgetxattr` under the library](bugs/f10-fgetxattr-in-takeover.md)
- [H1. A reload fails calls at once if another call was slow a second earlier](bugs/h1-reload-after-slow-call.md)
- [H2. An append on a healthy node fails, or kills its program, in every takeover](bugs/h2-append-fails-in-takeover.md)
- [H3. One read through the library waits 6.9 s for unreachable nodes](bugs/h3-long-library-read.md)
- [H4. A lock file was taken from a live holder, who was not fenced](bugs/h4-lock-file-taken-from-live-holder.md)
- [H5. `sync` and `syncfs` succeeded, and saved nothing](bugs/h5-sync-saves-nothing.md)
- [H6. Under the library, a shared mapping returns old data after an fsync](bugs/h6-stale-shared-mapping.md)
- [H7a. A deadlock of `fcntl` locks over two volumes is never reported](bugs/h7a-deadlock-across-volumes.md)
- [H7b. Beside a frozen daemon, only the first call through the library ends in 5 s](bugs/h7b-library-hangs-on-frozen-daemon.md)
- [H8. `emberfs check` reports false breaches for long reads](bugs/h8-checker-misjudges-long-reads.md)
- [H9. One Maildir drill failed, and its message was not kept](bugs/h9-maildir-drill-failed-once.md)
- [I1. An import starts afresh after each restart](bugs/i1-import-starts-afresh.md)
- [K2. A replaced replica was not asked for what the others had lost](bugs/k2-replaced-copy-not-asked.md)
- [K2b. A bare former member kept the one with the lost blocks from being asked](bugs/k2b-bare-consultant.md)
- [K4. A takeover failed calls that were already slow](bugs/k4-takeover-fails-slow-call.md)
- [K7. A fault that ends just as an election begins costs a second lease term](bugs/k7-claim-after-renewal.md)
- [K12. A shared area that hangs while it is idle delays one call](bugs/k12-idle-disk-hangs.md)
- [K24. The library's ARM64 trampoline had never run](bugs/k24-arm64-trampoline.md)
- [S8. A candidate won with a vote from an older membership](bugs/s8-candidate-keeps-its-votes.md)
- [K27. Restoring the map brings back the top directory's old owner and mode](bugs/k27-restore-reverts-top-directory.md)
- [K31. A primary whose reads hung failed calls for 2 s](bugs/k31-leased-write-needs-a-read.md)
- [K43. A damaged block of a recent table cost rows that were sound](bugs/k43-recent-table-costs-sound-rows.md)
- [K43 again. A disk that was two thirds full kept no spares of its recent tables](bugs/k43-spares-dropped-too-early.md)
- [K44. A node with a damaged journal or index does not start on a full disk](bugs/k44-damage-on-a-full-disk.md)
- [K45. Rows that every copy has lost stop all backups of their volume](bugs/k45-lost-rows-stop-backups.md)
- [K49. A reload fences a process that keeps a lock](bugs/k49-reload-fences-lock-holders.md)
- [K49. A reload fenced the holders of locks during a takeover, or beside full disks](bugs/k49-takeovers-and-full-disks.md)
- [A healthy reload sometimes lost all of a node's locks](bugs/healthy-reload-loses-locks.md)
- [K53. A node that is refused for its release does not say so](bugs/k53-refused-node-does-not-say-so.md)
- [K59. Nodes with conflicting lists of revocations each accept a revoked certificate](bugs/k59-conflicting-revocations.md)
- [L1. An ordinary user reads and writes root's files](bugs/l1-user-reads-roots-files.md)
- [L2. Any local user can hang a node, or fill its runtime directory, through a process log](bugs/l2-user-hangs-node-through-its-log.md)
- [L3. Closing a copy of a descriptor discards writes that had returned](bugs/l3-closing-a-copy-loses-writes.md)
- [L5. Any user can make calls fail by holding the top directory's lock](bugs/l5-top-directory-deadlock.md)
- [L6. A lazy directory that cannot be upgraded sends calls elsewhere](bugs/l6-lazy-directory-wrong-place.md)
- [L7, E8. A user can ignore a quota](bugs/l7-logged-writes-ignore-quota.md)
- [L8. A writer that is killed leaves zeros before later writes](bugs/l8-shared-offset-leaves-zeros.md)
- [L9. `dup2` under a stream loses the stream's output](bugs/l9-dup2-under-stream.md)
- [L10. A signal handler that reopens a log misdirects writes](bugs/l10-handler-reopens-log.md)
- [L11. A user's own mount redirects root's calls](bugs/l11-forged-mount-redirects-root.md)
- [L12a. A user keeps other users' lock waiters asleep after a crash](bugs/l12a-lock-waiter-misses-crash.md)
- [L13. A lock outlives `waitpid`](bugs/l13-lock-outlives-exit.md)
- [L14. A thread gets the main thread's rights](bugs/l14-threads-get-main-threads-rights.md)
- [L15. One user can take all channels, and pin 12 GiB](bugs/l15-one-user-takes-all-channels.md)
- [L16. Smaller differences between the library and the mount](bugs/l16-small-differences.md)
- [M1. io_uring reads give bytes that the file never had, and its writes overwrite each other](bugs/m1-io-uring-position.md)
- [M2. Another machine's call overwrites or cuts off an append that was fsynced](bugs/m2-unknown-caller-overwrites-append.md)
- [M3. A local user can stop deliveries on other machines](bugs/m3-user-blocks-invalidator.md)
- [M4. `fchmod` goes by the owner that the kernel last saw](bugs/m4-stale-owner.md)
- [M5. `sendfile` on the bare mount gives old bytes, zeros, torn writes or a false end of file](bugs/m5-stale-page-cache.md)
- [M5f. The gate can undo another thread's `F_SETFL`](bugs/m5f-gate-undoes-a-flag.md)
- [J30 to J33, J36. At five limits the mount went on with a guess](bugs/j30-the-mount-guesses-at-its-limits.md)
- [SH6, Y21, J34. inotify gave neither an event nor a rescan](bugs/sh6-inotify-gives-no-event.md)
- [M6. Two machines hold the same exclusive lock after an ordinary takeover](bugs/m6-lock-from-poisoned-end.md)
- [M7. Small writes failed when every disk was slow](bugs/m7-small-writes-fail-on-slow-disks.md)
- [M8. A crowd on one file or directory waits over 5 s through a takeover](bugs/m8-crowd-exceeds-5s.md)
- [M9. The invalidator deadlocks with a caller in the top directory](bugs/m9-top-directory-deadlock.md)
- [M10. Root's fsynced file lands under a stopped node's mount point](bugs/m10-mail-under-stopped-node.md)
- [M11. A store to a shared mapping is read, and then lost](bugs/m11-shared-mappings.md)
- [N1. The undo of a dead waiter's grant releases the next process's lock](bugs/n1-undo-releases-next-lock.md)
- [O1. One disk or server of an earlier cluster destroys a new one](bugs/o1-old-cluster-destroys-new.md)
- [O1b. A node starts on a disk that 0.2 wrote for another cluster of the same name](bugs/o1b-disk-of-a-namesake.md)
- [O2. One node's files can read any of root's files on every server](bugs/o2-order-reads-roots-files.md)
- [O3. A failed restore deletes any directory, as root](bugs/o3-restore-deletes-any-directory.md)
- [O4. One write to etcd erases every copy of a volume](bugs/o4-map-erases-volume.md)
- [O4b. `keys revoke` succeeds while the revoked certificate can still write to etcd](bugs/o4b-revoke-claims-success.md)
- [O5. A node that is cut off from etcd confirms writes that a volume hides, and reads stale names](bugs/o5-cut-off-node-hides-files.md)
- [O6. A new cluster's schedule buries the old cluster's backups](bugs/o6-new-cluster-buries-backups.md)
- [O7. One backup by a node whose clock is ahead stops all later ones](bugs/o7-clock-stops-backups.md)
- [O8. `restore --keep-going` loses files that it does not name](bugs/o8-restore-skips-fence.md)
- [O9. Backups go on using a damaged object](bugs/o9-backups-reuse-damage.md)
- [O9b. An object that gives `EIO` stops a volume's backups](bugs/o9b-unreadable-object-stops-backups.md)
- [O10. `backup prune` and `verify` take an unknown path for the root volume](bugs/o10-prune-takes-wrong-volume.md)
- [O11. A revoked node keeps its access through a primary that is cut off from etcd](bugs/o11-revoked-node-keeps-access.md)
- [O12. A local user poses as a node, and is sent any file of root's](bugs/o12-user-poses-as-node.md)
- [O13a. A restore gives a removed volume's files](bugs/o13a-restore-of-remade-volume.md)
- [O13b. A mailbox that moves between volumes can be in neither backup](bugs/o13b-mailbox-moved-between-backups.md)
- [O13c. The loss of a manifest goes unnoticed](bugs/o13c-lost-manifest-unnoticed.md)
- [W3. A restore leaves out a volume whose manifests are all lost](bugs/only-manifest-is-lost.md)
- [`status` takes another cluster's backup for a volume's last good one](bugs/status-counts-foreign-backup.md)
- [V26. Under the library, a rename keeps another thread's `flock` past its close](bugs/rename-delays-an-unlock.md)
- [V26. A look at every descriptor keeps another thread's `flock` past its close](bugs/v26-scan-delays-an-unlock.md)
- [V27. The library forgets a descriptor that another thread has just opened](bugs/scan-forgets-a-new-descriptor.md)
- [V27. The library forgot a descriptor that another thread had just made again with `dup`](bugs/v27-scan-forgets-a-new-copy.md)
- [W2. `restore --overwrite` deletes a file that it then cannot replace](bugs/overwrite-deletes-before-link.md)
- [O13d. A moved mailbox comes back without its newest mail](bugs/o13d-moved-mail-is-in-no-backup.md)
- [O13f. A backup fails while volumes keep being made inside its own](bugs/o13f-new-volumes-starve-a-backup.md)
- [W1. The restores of a rebuilt cluster bring back volumes that it does not have](bugs/w1-rebuilt-cluster-revives-volumes.md)
- [W5. A restore drops a moved message that had a second hard link](bugs/w5-moved-hard-link-is-dropped.md)
- [W6. `backup run` lacks a write that had returned before the command began](bugs/w6-backup-lacks-a-leased-write.md)
- [W24 and J23. Erased mail stayed in a quiet node's journal](bugs/w24-erased-mail-in-the-journal.md)
- [J35. `fsck` passed a copy whose index it could not check](bugs/j35-check-skips-the-index.md)
- [`prune` can remove the last backup that has a file](bugs/prune-compares-totals-of-damage.md)
- [`restore --at` leaves out volumes whose backups of that time have expired](bugs/restore-omits-expired-volumes.md)
- [O14. Everything says healthy while etcd refuses writes](bugs/o14-full-etcd-looks-healthy.md)
- [O15. A local user freezes the HTTP server](bugs/o15-user-freezes-http.md)
- [O16a. Six smaller faults of the commands](bugs/o16a-smaller-faults.md)
- [O16b. The migration guide switches a user whose mail was not copied](bugs/o16b-migration-switches-wrong-user.md)
- [P1. A new daemon misreads a left-over process log](bugs/p1-leftover-log-misread.md)
- [P2. A change that is in flight when the daemon dies gives `EIO`, but does not fence its process](bugs/p2-change-in-doubt-not-fenced.md)
- [P3. Anyone who can reach the peer port stops the cluster](bugs/p3-stranger-stops-cluster.md)
- [P4. Stopping a node deletes the evidence of a lost write](bugs/p4-stop-deletes-logs.md)
- [P5. One crash of a busy daemon keeps every later daemon from starting](bugs/p5-too-many-leftover-logs.md)
- [P6. A process's exit is missed, so that its locks stay](bugs/p6-exit-is-missed.md)
- [P7. The third reload in a row is an outage](bugs/p7-third-reload-is-an-outage.md)
- [S2. A record whose flush failed was acknowledged, and lost](bugs/s2-failed-flush-acknowledged.md)
- [S5. A full disk stays full, although every file is deleted](bugs/s5-full-disk-stays-full.md)
- [S7. One unreadable sector in a journal kept its node from starting](bugs/s7-unreadable-journal-sector.md)
- [S8. An import dropped the last sound version](bugs/s8-import-drops-last-version.md)
- [S8 again. A few thousand changes made an import drop every lost row](bugs/s8-many-changes-drop-every-lost-row.md)
- [S8 again. An import that was far behind dropped every lost row](bugs/s8-import-far-behind.md)
- [S8 and J26. An import dropped data that may have been current](bugs/s8-import-withheld.md)
- [S8 again. Before `finalize`, an import still dropped data that may have been current](bugs/s8-import-before-finalize.md)
- [BJ1 and BJ2. Beside a withheld import, `status` said that all mail could be read](bugs/bj2-status-beside-a-withheld-import.md)
- [S9. Damage to the last flush passed for a torn write](bugs/s9-flush-confirmed-before-its-marker.md)
- [J27. A volume forgot its older accepted losses](bugs/j27-forgotten-losses.md)
- [AD2r. One volume made the node give up another's journal](bugs/ad2r-kept-journal-given-up.md)
- [PR9. Volumes without a quorum filled the journals](bugs/pr9-lost-volumes-fill-the-journal.md)
- [S9a. Two lost indexes needed `accept-loss`, although nothing was lost](bugs/s9a-two-lost-indexes.md)
- [S9b. One bad byte in the index stopped a volume while a copy was away](bugs/s9b-damaged-index-and-absent-copy.md)
- [S9c. Damage to the last flush lost a write silently](bugs/s9c-last-flush-damaged.md)
- [S9e. `fsck` read the caches instead of the disk](bugs/s9e-fsck-reads-caches.md)
- [T1. After a takeover, a Maildir gave one UID to two messages](bugs/t1-uid-given-twice.md)
- [T2. A fenced process got `ENOENT` or `EEXIST` in place of `EIO`](bugs/t2-fenced-process-gets-enoent.md)
- [T3. An `EXPUNGE` that succeeded left its message](bugs/t3-expunge-left-its-message.md)
- [T4. Differences that LTP and xfstests found under the library](bugs/t4-outside-suites.md)
- [U1. A dead lock holder's write replaces the next holder's fsynced one](bugs/u1-lock-in-another-volume.md)
- [U2. A late write of an interrupted `volume create` hides fsynced mail](bugs/u2-late-create-hides-mail.md)
- [U3. A lost copy was never rebuilt while its volume was written at over 32 MB/s](bugs/u3-rebuild-never-ends.md)
- [U4a. With 30,000 open files, a takeover fails calls](bugs/u4a-many-files-fail-a-takeover.md)
- [U4b. With 100,000 open files, old pages outlast a frozen daemon](bugs/u4b-many-files-outlast-poisoning.md)
- [U5. A fork's confirmed writes were erased without a report](bugs/u5b-fork-erased-silently.md)
- [U5. etcd and two nodes that go back together fork a volume](bugs/u5-etcd-from-disk-copy.md)
- [U6. After a pause of a whole node, `sendfile` gives tens of thousands of stale blocks](bugs/u6-stale-blocks-after-pause.md)
- [U7. A daemon that restarts while etcd is down serves nothing](bugs/u7-restart-without-etcd.md)
- [U8. A primary that dies just after `volume create` leaves the volume waiting for the operator](bugs/u8-primary-dies-after-create.md)
- [K36. One lost disk or node stopped a new volume](bugs/k36-new-volume-with-two-copies.md)
- [U9. Mail fell 10 s behind beside 200 heavy writers](bugs/u9-mail-behind-heavy-writers.md)
- [U10. Any user can keep a node from starting by filling `/dev/shm`](bugs/u10-full-dev-shm.md)
- [U11. `status` says healthy while an interrupted command keeps a directory failing](bugs/u11-status-hides-closed-directory.md)
- [V1. After `accept-loss`, listings and restores left out the volumes inside](bugs/loss-hides-inner-volumes.md)
- [V2. After etcd was restored, nodes sent one path to different directories](bugs/restored-map-keeps-old-names.md)
- [V3. A daemon that restarted after its paths were edited forgot every lock](bugs/edited-paths-forget-locks.md)
- [V4. `ln -f` gave `ESTALE` while another machine wrote to the file](bugs/v4-ln-f-gives-estale.md)
- [V5. `prune --keep-last` counted one `backup run` twice](bugs/v5-prune-counts-a-run-twice.md)
- [V7. A daemon's crash forgot the errors that its other processes were owed](bugs/v7-crash-forgets-owed-errors.md)
- [Calls failed just after a takeover, while the new primary was answering](bugs/backlog-after-takeover.md)
- [A burst of closes made `copy_file_range` give `EPERM` on the bare mount](bugs/burst-of-closes-fails-copy.md)
- [C13 and K6. A node ignored the primary after the map was restored](bugs/c13-forgotten-epoch.md)
- [Commands act on the wrong volume through a symbolic link, or for a mistyped path](bugs/commands-ignore-links.md)
- [W4. `volume remove` destroys another volume than its path leads to](bugs/remove-resolves-dots-by-name.md)
- [`O_CREAT` gave `ESTALE` if users on several machines shared a lock file](bugs/create-of-anothers-file.md)
- [An `O_CREAT` that lost a race took the kernel's size back](bugs/create-takes-size-back.md)
- [One damaged object stops the restore of intact volumes, even with `--keep-going`](bugs/damage-stops-other-volumes-restore.md)
- [Two diverged disks make `drain` hang, and a diverged copy vanishes from `status`](bugs/diverged-copies-mislead.md)
- [E10a again. An heir's logged write was made after its lock had passed on](bugs/e10a-heir-closes-before-inspection.md)
- [E10c again. Some processes were still not told of a lost leased write](bugs/e10c-some-processes-are-not-told.md)
- [E10c again. A lost leased write went unreported after another change, or to a node that was away](bugs/e10c-changed-again-or-away.md)
- [E10c again. A neighbour's change, a handover or a takeover still ended the report of a lost leased write](bugs/e10c-warnings.md)
- [Writes got `ENOSPC` after a handover, although the space was only waiting to be reclaimed](bugs/enospc-after-a-handover.md)
- [A restore that was finished after interruptions kept partial files, and the wrong owner on top](bugs/finished-restore-keeps-leftovers.md)
- [`/healthz` gave 503 behind requests that waited for the map](bugs/flaky-healthz-behind-the-map.md)
- [A walk over many files missed the cache when the cluster was on tmpfs](bugs/flaky-walk-misses-the-cache.md)
- [A former member kept its copy for ever after an accepted loss](bugs/former-copy-kept-needlessly.md)
- [A former member that had lost its shared area filled its journal for good](bugs/former-copy-pins-journal.md)
- [A change of primary reorders the waiters for a lock](bugs/handover-reorders-waiters.md)
- [A node that held back its next session took a sound primary for unreachable](bugs/held-back-session-looks-like-outage.md)
- [A former primary deposed its successor as a cut ended](bugs/held-pre-votes-depose-successor.md)
- [K29 and K30. Damage kept a volume from being handed over](bugs/k29-damage-blocks-handover.md)
- [K42 and S9d. A node whose `identity.toml` is deleted forgets the cluster version, and one whose file is damaged cannot start](bugs/k42-lost-identity.md)
- [K52 and K54. A new node finalizes its peers, and an old command drops fields of the map](bugs/k52-k54-later-releases.md)
- [K56 and K60. Undecodable metadata is not reported, and the list of revocations never shrinks](bugs/k56-k60-undecodable-metadata-and-long-lists.md)
- [A reload overwrote the record of each lock that it kept](bugs/kept-lock-is-recorded-again.md)
- [A killed process's fsync used up the error for a lost write](bugs/killed-fsync-uses-up-error.md)
- [L12b and L12c. `longjmp` and `pthread_cancel` do not end a wait for a lock](bugs/l12bc-waits-for-locks.md)
- [A slow invalidation took back the truncation of a mapped file](bugs/late-invalidation-undoes-truncation.md)
- [A paused primary's late reply made calls fail during its takeover](bugs/late-renewal-counts-pause-twice.md)
- [A late reply to `chmod` or `link` took the kernel's size back](bugs/late-reply-takes-size-back.md)
- [`link` gave `ENOENT` beside the removal of another link](bugs/link-beside-unlink.md)
- [A killed process could get a lock that nobody would release](bugs/lock-outlives-failed-release.md)
- [A logged write used up the error for a lost lock](bugs/logged-write-uses-up-lost-lock.md)
- [The kernel trusted its lookups in `rename` and `rmdir`, although another machine had changed the names](bugs/lookup-before-rename-or-rmdir.md)
- [A lost lock fenced its holder only in the volume of the lock](bugs/lost-lock-fences-one-volume.md)
- [After a daemon's crash, a removed file that nobody has open is not freed](bugs/lost-open-keeps-file.md)
- [A clock that is ahead makes a new volume look removed to a restore](bugs/new-volume-looks-removed.md)
- [A takeover just after an orderly stop failed fsyncs although nothing was lost](bugs/orderly-stop-looks-like-lost-lease.md)
- [Health probes of etcd hide the restore of a snapshot](bugs/probes-hide-etcd-restore.md)
- [A node that rebooted within 3 s ended its old sessions too early (E10c, U1)](bugs/quick-reboot-ends-sessions-early.md)
- [At a volume's quota, calls waited for 8 s and bystanders lost their locks](bugs/quota-waits-add-up.md)
- [A waiter that had inherited a lock lost its place in the queue](bugs/heir-loses-its-place.md)
- [`status` and `doctor` saw nothing wrong with a node whose mount was gone (W9)](bugs/lazy-unmount-looks-healthy.md)
- [A new node of a finalized cluster stayed at version 1 (W8)](bugs/new-node-stays-at-version-1.md)
- [A volume that was removed while the map lacked it came back, and hid confirmed files (W7)](bugs/order-without-a-nonce.md)
- [A borrowed id got past a `chmod` if its `open` crossed a reload](bugs/reload-forgets-a-new-mode.md)
- [A reload during a takeover makes calls take over 5 s](bugs/reload-during-takeover.md)
- [A primary that was reloaded beside a silent lease holder left with its lease](bugs/reload-beside-a-silent-holder.md)
- [After a reload from 0.2, `sendfile` could send part of a write](bugs/reload-lets-sendfile-tear.md)
- [A removed volume came back with its forgotten nodes](bugs/removed-volume-returns.md)
- [A restore does not sync a volume in the target that the backup lacks](bugs/restore-does-not-sync-other-volume.md)
- [A restore of the whole cluster loses the top directory's mode, group and attributes](bugs/restore-loses-top-attributes.md)
- [A restore mixed a directory's old files into the volume that had taken its place](bugs/restore-mixes-old-directory-into-volume.md)
- [Refreshing the kernel's sizes after an outage made calls on sound nodes fail](bugs/restores-delay-calls-after-outage.md)
- [S1 and S6. A snapshot fills the disk, and can keep it full for good](bugs/s1-snapshot-fills-disk.md)
- [S3 and S4. Reads gave `EIO` although their blocks could be repaired](bugs/s3-reads-wait-for-many-repairs.md)
- [V20. Under the library, `syncfs` did not wait if its descriptor's number had been used before](bugs/v20-reused-number-hides-the-mount.md)
- [V21. Over 64 upgrades at once dropped `fcntl` locks](bugs/v21-many-upgrades-drop-locks.md)
- [V22. The close that ends an upgrade dropped a lock that another thread had taken](bugs/v22-upgrade-drops-a-later-lock.md)
- [V21, V22. A restart in the middle of an upgrade dropped a later `fcntl` lock](bugs/v22-restart-forgets-an-upgrade.md)
- [V23. With 16,384 lazy files open, an exclusive create made its file and gave `EEXIST`](bugs/v23-full-table-fails-a-create.md)
- [V24. A listing skipped a name whose cookie was that of the one before](bugs/v24-colliding-names.md)
- [V25. Four calls did something else under the library than on the mount](bugs/v25-library-differs-from-the-mount.md)
- [V25. Three more calls do something else under the library than on the mount](bugs/v25-three-more-differences.md)
- [Under the library, readers that shared an offset skipped records](bugs/shared-offset-skips-records.md)
- [Under the library, a locked append could overwrite fsynced records](bugs/stale-end-of-write-only-file.md)
- [After a daemon's crash, a program that nobody had open gave `ETXTBSY`](bugs/text-busy-after-a-crash.md)
- [E10c. An fsync fails once after nodes at version 1 have stopped together](bugs/e10c-stopped-together-at-version-1.md)
- [Three waits of 7 to 8 s](bugs/three-long-waits.md)
- [Two seeds of replication's random tests failed](bugs/two-seeds-of-replication.md)
- [An unused session kept removed files, so writes at a quota failed](bugs/unused-session-holds-up-reclaiming.md)
- [After a daemon's crash, a library call waited out two outages in turn](bugs/upgrade-and-call-wait-twice.md)
- [After an upgrade from 0.2 by reloads, the bare mount refuses `sendfile`](bugs/upgrade-by-reload-has-no-gate.md)
- [A volume's number was given again after the root volume and the map had both gone back](bugs/volume-number-given-twice.md)
- [Beside a loop of `fallocate`, `access` and locks went by an old mode and size](bugs/fallocate-keeps-old-attributes.md)
- [Beside `fallocate`, another machine's `chmod` made locks fail](bugs/new-mode-refuses-locks.md)
- [A file's last close forgets that its mode has changed](bugs/last-close-forgets-a-new-mode.md)
- [V9. overlayfs could not copy up a file for a root without capabilities](bugs/v9-overlay-copy-up.md)
- [Machines that race to move a directory get `ESTALE`](bugs/racing-moves-give-estale.md)
- [The mount judged a file that was being written by its old mode](bugs/written-file-keeps-old-mode.md)

### After release 0.3

- [What became of release 0.3's losses and wrong answers](known-losses-of-0.3.md)
- [C5 closed. A lock passes on only after other volumes have revoked its tags](bugs/c5-revoke-before-granting.md)
- [C14. A primary whose heartbeats alone get through was replaced too late](bugs/c14-only-heartbeats-get-through.md)
- [H5: the bare mount commits a change before it returns](bugs/h5-commit-before-returning.md)
- [M5: the gate's flag, and a kill without systemd](bugs/m5-gate-flags-and-holder.md)
- [A flock outlasted its close](bugs/flock-outlasts-close.md)
- [Under the library, a `flock` outlasted the close of a real descriptor](bugs/library-flock-outlasts-close.md)
- [A program's descriptor number collided with the library's](bugs/library-descriptor-numbers.md)
- [A reused device number led a path to another cluster](bugs/reused-device-number.md)
- [The library missed functions of the C library](bugs/library-misses-libc-functions.md)
- [V25b. A stopped process was given the lock that it had waited for](bugs/v25-stopped-waiter-gets-lock.md)
- [Backups trusted the store's listings](bugs/backups-trust-listings.md)
- [A new node took no backups, and the alert could not fire](bugs/new-node-takes-no-backups.md)
- [Dovecot's protections are defaults, and `status` reports three more faults](bugs/unsafe-defaults.md)

### After release 0.4

- [Independent tests of release 0.4, and of its first fixes](checks/independent-tests-of-0.4.md)
- [Independent tests of a3776512, and of its fixes](checks/independent-tests-of-a3776512.md)
- [Independent tests of 447e5fa2, and of its fixes](checks/independent-tests-of-447e5fa2.md)
- [Independent tests of 270774ff, and of its fixes](checks/independent-tests-of-270774ff.md)
- [Attacks on the holder, the seal's rotation, the repository's owner and the migration](checks/attacks-after-release-0.5.md)
- [Attacks on mail routing, the cordon and four smaller changes](checks/routing-and-cordon.md)
- [Attacks on what had only been read, and a second reading of changed tests](checks/attacks-on-what-was-only-read.md)
- [Attacks on a damaged standby, restores and mixed releases](checks/attacks-on-damage-and-mixed-releases.md)
- [PB1. `backup prune .` inside one volume pruned every volume](bugs/pb1-prune-of-a-dot.md)
- [B1. A disaster drill stopped the live cluster's backups](bugs/b1-drill-stops-the-backups.md)
- [AT1, BU1. Holds that were added at once were lost](bugs/at1-holds-at-once.md)
- [AT2. A proxy's 404 let `prune` destroy a held backup](bugs/at2-any-404.md)
- [PC3. Two `backup init` at once both succeeded](bugs/pc3-two-inits.md)
- [BU10, SY8, SY3b. A command that destroys could miss a hold](bugs/bu10-sy8-missed-holds.md)
- [KN6. `prune` on a machine without a node ignored the repository's owner](bugs/kn6-prune-without-a-node.md)
- [KN7. A rename or a full disk defeated a hold](bugs/kn7-renamed-holds.md)
- [HA3. A held volume without a primary could be removed](bugs/ha3-held-volume-without-a-primary.md)
- [HA1. This release ignored a hold that 0.6 had added again](bugs/ha1-hold-added-again-by-0-6.md)
- [HA2. Under a hold, full disks stayed full](bugs/ha2-hold-on-full-disks.md)
- [KN9. Two commands left out mail and succeeded](bugs/kn9-mail-left-out.md)
- [BU2. Erased mail returned from a set-aside directory that had been deleted](bugs/bu2-erased-copies.md)
- [BU3, BU4, BU9. `backup mount` showed what it should not](bugs/bu3-bu4-bu9-backup-mount.md)
- [BU5, PC6. Two restores left the operator without mail that existed](bugs/bu5-pc6-restore-leaves-mail-unnamed.md)
- [A stray file in a repository failed every command](bugs/strays-in-a-repository.md)
- [PB2. A time could select other mail than was meant, without an error](bugs/pb2-times-that-mean-something-else.md)
- [A key with a byte order mark was called the wrong key](bugs/key-with-a-byte-order-mark.md)
- [A command exited with 0 over a lost report, or died for want of a reader](bugs/lost-output.md)
- [B4. Losing every copy of a volume fired no critical alert](bugs/b4-no-page-for-a-lost-volume.md)
- [PB5, PB6. A restore failed on NFS, and in an ordinary user's read-only directory](bugs/pb5-restore-into-awkward-targets.md)
- [AS3. A bucket with Object Lock refused every upload](bugs/as3-object-lock.md)
- [GS1. A resumed restore failed for its predecessor's loss](bugs/gs1-resumed-restore-fails.md)
- [RT8. A restore of part of a lost home lets every user read it](bugs/rt8-restore-opens-a-home.md)
- [OP2. A failed restore deleted others' files](bugs/op2-failed-restore-deletes-others-files.md)
- [OP8. A stalled restore deleted the file that a second one had finished](bugs/op8-stalled-restore-deletes-a-finished-file.md)
- [OP3. A resumed restore mixed two backups](bugs/op3-resumed-restore-mixes-backups.md)
- [OP4. A resumed restore in place restored its own half-made tree](bugs/op4-restore-of-its-own-half-made-tree.md)
- [DE3. A restore missed a local disk's write error](bugs/de3-restore-misses-a-write-error.md)
- [NT4. A power cut in `restore --overwrite` left empty files in place of synced ones](bugs/nt4-power-cut-empties-replaced-files.md)
- [NT5. After its disk had lost power, a resumed restore kept files of zeros](bugs/nt5-resumed-restore-keeps-zeros.md)
- [NT8. A restore silently lacked a nested volume that had no backup](bugs/nt8-restore-lacks-a-nested-volume.md)
- [SE1. Every local user could read a home while it was restored](bugs/se1-restore-is-open-to-all.md)
- [BK7. Backups succeeded on top of a damaged pack](bugs/bk7-backup-on-a-damaged-pack.md)
- [OP5. A restore of one volume at a time lacked a moved mailbox](bugs/op5-restore-by-volume-lacks-moved-mail.md)
- [OP14. Before `finalize`, a restore lacked a moved file and did not say so](bugs/op14-moved-file-before-finalize.md)
- [SE5. A user's control characters reached root's terminal](bugs/se5-names-reach-the-terminal.md)
- [`verify` passed although a volume had no backup](bugs/verify-misses-a-volume.md)
- [OP7, DE2 and OP12. A poor link to S3 failed a command, or kept a backup from ending](bugs/op7-requests-to-s3-are-not-repeated.md)
- [A lost backup looked pruned, and `prune` stopped or passed over objects](bugs/prune-and-verify-pass-over-objects.md)
- [BK8. Two migrated clusters of one name pruned and erased each other's backups](bugs/bk8-two-clusters-of-one-name.md)
- [BK9. `verify` missed a volume that no set named](bugs/bk9-verify-misses-a-volume.md)
- [BK10. A fixed directory was restored with a time that it had never shown](bugs/bk10-times-of-fixed-directories.md)
- [BK2 and OP11b. Erasures were known only by their paths](bugs/bk2-erasure-of-a-shared-message.md)
- [SE3 and BK5. `erase` and `undelete` failed on long paths, and `erase` on names that are not UTF-8](bugs/se3-unusual-paths.md)
- [AR3c. The backup of a half-restored inner volume passed for whole](bugs/ar3c-half-restored-inner-volume.md)
- [NT1r, AD1r and NT10b. Three judgements relied on a backup's date alone](bugs/nt1r-dates-and-other-volumes.md)
- [RT1. `prune` removed the last whole backup in favour of a half-restored one](bugs/rt1-prune-keeps-a-half-restored-backup.md)
- [RT5 and RT4. `undelete` brought back a spent marker, and a message twice](bugs/rt5-undelete-revives-a-marker.md)
- [A running restore brought back an erased path, and succeeded](bugs/restore-passes-over-a-new-erasure.md)
- [A test froze the store before its backup had begun](bugs/test-freezes-the-store-too-early.md)
- [BB1 to BB7. The fixes of backups and erasures had seven regressions](bugs/bb1-regressions-of-the-backup-fixes.md)
- [BK3. Nothing was restored below a volume without a backup](bugs/bk3-restore-below-a-missing-volume.md)
- [BK6. After an erasure and a rename, a restore called a sound backup unreadable](bugs/bk6-erased-files-look-like-damage.md)
- [OP9. A restore that was killed while it made volumes did not resume](bugs/op9-restore-killed-making-volumes.md)
- [BK1. A second `undelete` left hard-linked messages out of removed folders](bugs/bk1-second-undelete-leaves-out-links.md)
- [BK4. `undelete` silently left out a directory whose name a later file had](bugs/bk4-undelete-hides-a-directory.md)
- [OP11. `undelete` put an erased message back at the erased path](bugs/op11-undelete-of-an-erased-name.md)
- [LI1, LB1, LI9, LI10. Calls at a shared offset were not atomic](bugs/li1-offset-is-not-locked.md)
- [LI2. A signal's handler ran in the middle of a call](bugs/li2-handler-runs-inside-a-call.md)
- [LI11. `open` and `fsync` were not cancellation points](bugs/li11-missing-cancellation-points.md)
- [LI14. An ignored signal sent a waiter to the back of a lock's queue](bugs/li14-ignored-signal-reorders-waiters.md)
- [LI4. The rename that published a synced file was lost](bugs/li4-published-name-is-lost.md)
- [SH4 and L18. A write returned while a kernel had the old size](bugs/sh4-kernel-keeps-an-old-size.md)
- [PR2. A reload forgot open files beyond the first 65,536](bugs/pr2-reload-forgets-open-files.md)
- [PR4. `SEEK_HOLE` missed a hole, and an overwrite gave `EDQUOT`](bugs/pr4-seek-misses-a-hole.md)
- [TC3. Data that was cut out of a sparse file still counted against the quota](bugs/tc3-removed-data-still-counts.md)
- [TC7. After `accept-loss`, a writer went on past its lost write](bugs/tc7-writer-outlives-an-accepted-loss.md)
- [TC7c. An accepted loss dropped out of the list of losses](bugs/tc7c-accepted-loss-leaves-the-list.md)
- [PR1 and SH8a. A deadlock among over 64 owners was never reported](bugs/pr1-deadlock-among-many-owners.md)
- [PR8 and SH8b. A waiter for a file's 1,025th lock waited for ever](bugs/pr8-waiter-beyond-the-limit.md)
- [SE2. A user's inotify watch made the node change root's local files](bugs/se2-echo-leaves-the-mount.md)
- [A handover dropped the replies to committed writes](bugs/handover-drops-committed-replies.md)
- [ST1. A node made a copy beneath the mount point of a missing disk](bugs/st1-copy-under-the-mount-point.md)
- [ST1r. A node that could keep no record made a copy beneath a missing disk](bugs/st1r-node-without-a-record.md)
- [CO1. A give-up outlasted the node's return, and let an old disk win](bugs/co1-give-up-outlasts-return.md)
- [CO1r. A node that had not heard of a give-up confirmed writes with the given-up node](bugs/co1r-give-up-unheard.md)
- [RC5 and AH5b. A node withdrew its give-up without its copies](bugs/rc5-return-without-copies.md)
- [C5 at version 2. A change outlasted its lock until `finalize`](bugs/c5-guest-refuses-a-deadline.md)
- [O1 closed. A cluster of release 0.2 ran without an id](bugs/o1-no-service-without-an-id.md)
- [CM1. `ok-to-stop` said yes although no other copy could reach etcd](bugs/cm1-ok-to-stop-without-the-map.md)
- [CM3. A forgotten node said that it was healthy and ready](bugs/cm3-forgotten-node-looks-healthy.md)
- [CM4. `finalize` succeeded while every node ran the old release](bugs/cm4-finalize-on-old-nodes.md)
- [ST10. `disk drain` succeeded while the node still needed the disk](bugs/st10-drain-ends-early.md)
- [NT2r. `accept-loss` and `locate` took a new volume for the one above it](bugs/nt2r-accept-loss-of-the-wrong-volume.md)
- [Other commands that succeeded without evidence, or stopped halfway](bugs/commands-without-evidence.md)
- [CO6. A move while etcd was full stopped the volume](bugs/co6-handover-with-a-full-map.md)
- [DE1. A watch on a member of etcd whose disk hung brought no news](bugs/de1-watch-on-a-hung-member.md)
- [CO5. A watch that had missed over 4 MB never resumed](bugs/co5-watch-never-resumes.md)
- [CO2. A slow etcd stopped a restarted daemon](bugs/co2-slow-map-stops-a-restart.md)
- [CO4. A volume whose first nodes were retired could not be found without etcd](bugs/co4-moved-volume-needs-the-map.md)
- [DE5. After a cut from etcd, a takeover waited for TCP's backoff](bugs/de5-etcd-connections-stay-stuck.md)
- [ST4. A slow disk that ext4 had made read-only counted as writable](bugs/st4-aborted-disk-counts-as-writable.md)
- [RT2. `ok-to-stop` said yes although the remaining copies could not reach each other](bugs/rt2-ok-to-stop-with-replicas-apart.md)
- [RT3. `node drain` succeeded, and the node then got a copy](bugs/rt3-drained-node-gets-a-copy.md)
- [TT2. The migration copied a folder such as "Most Recent" into the inbox](bugs/tt2-migration-doubles-a-folder.md)
- [RT5r. An old restore's marker came back, and the next restore overwrote newer mail](bugs/rt5r-marker-comes-back.md)
- [BB4r. A `prune` that could delete but not write left backups that looked lost](bugs/bb4r-prune-that-cannot-write.md)
- [TT1. `prune` removed the backup that an unfinished restore needed](bugs/tt1-prune-removes-what-a-restore-needs.md)
- [CM6. `volume create` and `volume remove` acted on the paths before a bad one](bugs/cm6-paths-before-a-bad-one.md)
- [BD4. Two nodes that were cut off together gave up a healthy one](bugs/bd4-give-up-in-a-minority.md)
- [BD3. `node drain` took a primary's silence for an answer](bugs/bd3-drain-takes-silence-for-an-answer.md)
- [RT2b and MA5c. `status --cluster` called a cluster with a hidden fault healthy](bugs/rt2b-status-misses-two-faults.md)
- [RC6. Commands chose a node that could not serve, or advised what is refused](bugs/rc6-commands-choose-a-useless-node.md)
- [O1r. The new package left an unmigrated cluster without a daemon that could start](bugs/o1r-package-on-an-unmigrated-cluster.md)
- [TT6 and TT4. Some markers of unfinished restores were ignored](bugs/tt6-marker-of-another-user.md)
- [TT7. A restore that failed at its end dropped its warnings](bugs/tt7-failed-restore-drops-warnings.md)
- [TC1. A replaced server that booted again counted as the same copy](bugs/tc1-replaced-server-boots-again.md)
- [TC1d. A peer that heard only the replaced server counted it](bugs/tc1d-map-names-the-server.md)
- [VC1. After a pause that its clock had missed, a guest's next change gave `EIO`](bugs/vc1-guest-writes-in-an-expired-session.md)
- [VC4. A busy primary with distant replicas could not leave its full disk](bugs/vc4-distant-primary-stays-on-a-full-disk.md)
- [VC2. A new `journal_mb` threw away the restart proof](bugs/vc2-resized-journal-loses-its-proof.md)
- [VC3. A journal that `log_dir` had left behind vouched for a copy](bugs/vc3-journal-left-behind.md)
- [TC1h. A revocation blocked every claim of a node whose watch could not start](bugs/tc1h-revocation-blocks-claims.md)
- [UC1. A restore with a node down left a volume half made](bugs/uc1-restore-with-node-down.md)
- [UT4. A revoked server still completed a quorum](bugs/ut4-revoked-server-votes.md)
- [TT3 and TT5. `volume create` chose a dead node, and `ok-to-stop` a primary that could not hand over](bugs/tt3-dead-node-at-a-live-address.md)
- [J18. One passing setback delayed a scheduled backup by a minute](bugs/j18-first-setback-costs-a-minute.md)
- [W27. `lease-term` was said to fail in a takeover](bugs/w27-lease-term-in-a-takeover.md)
- [W26c. Two of the simulator's faults struck nothing](bugs/w26c-faults-that-struck-nothing.md)
- [RT6. After a cancelled rebuild, `disk drain` and `disk replace` did not end](bugs/rt6-cancelled-rebuild-blocks-a-drain.md)
- [BC1. In an upgrade from 0.3 on virtual machines, processes without a lock got `EIO`](bugs/bc1-guests-refuse-bystanders.md)
- [BC2. A daemon that had started from its cache said that it was healthy](bugs/bc2-healthy-before-the-listing.md)
- [BC2b. A repeated claim held up a node's other claims](bugs/bc2b-repeated-claim.md)
- [`give-up` succeeded on a node that was itself cut off](bugs/give-up-from-a-cut-off-node.md)
- [RT7. On a narrow link, `disk replace` fetched the same bytes for ever](bugs/rt7-refill-on-a-narrow-link.md)
- [CM2. A refused `give-up` of several nodes had given up some](bugs/cm2-refused-give-up-acts.md)
- [OP1. After `accept-loss`, an old erasure hid later mail from restores](bugs/op1-erasure-hides-later-mail.md)
- [OP6. After `accept-loss`, the schedule pruned the backups of the lost mail](bugs/op6-schedule-buries-lost-mail.md)
- [OP13. `volume remove` in a new cluster buried the old cluster's backups](bugs/op13-remove-buries-backups.md)
- [MA1, NL7. Postfix bounced accepted mail after a short fault, or at a quota](bugs/ma1-postfix-bounces.md)
- [MA2. The example's routing bounced deliveries during a move](bugs/ma2-routing-loop.md)
- [AS1. Behind a load balancer, no login was routed](bugs/as1-balancer-hides-routing.md)
- [MF2. One stopped Dovecot locked its users out on every server](bugs/mf2-routing-ignores-the-mail-service.md)
- [MF3. Connections outlasted the dead server that they had been passed to](bugs/mf3-session-outlasts-its-server.md)
- [MF4. In etcd, a cordon could not be lifted](bugs/mf4-cordon-for-good.md)
- [MF9. A full queue of new connections looks like a dead server](bugs/mf9-full-queue-looks-dead.md)
- [TH9. A new thin copy fetched all of its volume's contents](bugs/th9-thin-copy-fetches-everything.md)
- [TH10. Thin copies were not seated under load](bugs/th10-small-chunks-starve-a-loan.md)
- [TH11. Sound nodes were fenced when a thin copy won the election](bugs/th11-thin-winner-fences-sound-nodes.md)
- [CR3, CR4, CR5, CR8. A thin copy won elections that a full copy could have won](bugs/cr3-thin-copy-wins.md)
- [CR10. `node drain` succeeded while a thin copy was being filled in](bugs/cr10-drain-ends-during-a-fill-in.md)
- [CR1, CR9. A thin copy confirmed nothing while it was filled in, which could last for ever](bugs/cr1-second-death-during-a-fill-in.md)
- [KN1. One site confirmed mail alone while another could have had it](bugs/kn1-one-site-confirms-alone.md)
- [CR2. After the loss of a large rack, no seat was lent](bugs/cr2-lost-rack-gets-no-thin-copy.md)
- [CR6. An owner that could not take its seat was never rebuilt](bugs/cr6-bare-owner-is-never-rebuilt.md)
- [FL5. `volume create` on many servers at once spread the copies unevenly](bugs/fl5-concurrent-creations-are-uneven.md)
- [KN17. A full copy that was being made kept a seat from being lent](bugs/kn17-rebuild-blocks-a-loan.md)
- [OT3. Two commands on one node undid each other](bugs/ot3-commands-undo-each-other.md)
- [OT4, OT8. Commands took a client for a server](bugs/ot4-client-outvotes-servers.md)
- [OT5, KN2, OT2. Each command had its own idea of a safe volume](bugs/ot5-forget-ignores-lent-seats.md)
- [OT7, OT11, OT15. Moves never ended, went to full disks, or did not stick](bugs/ot7-moves-never-end.md)
- [OT10. A node that was cut off said that it was ready](bugs/ot10-cut-off-node-is-ready.md)
- [OT12. A move put two full copies in one site](bugs/ot12-move-gives-a-site-two-copies.md)
- [OT13. After a restore of etcd, `keys revoke` advised revoking every node](bugs/ot13-revoke-advises-revoking-all.md)
- [TH1. One slow disk delayed a volume that another server led](bugs/th1-thin-copy-beside-its-primary.md)
- [A full disk made the writeback's backlog negative](bugs/writeback-goes-back-on-a-full-disk.md)
- [TA1. A claim that a cut had wasted was never repeated](bugs/ta1-wasted-claim.md)
- [MA3. The manual's way to hand Postfix's mail to Dovecot bounced all of it](bugs/ma3-postfix-by-lmtp.md)
- [EX1. Dovecot dropped a waiting `EXPUNGE` or `STORE`](bugs/ex1-expunge-is-dropped.md)
- [NL1, NL5, NL6. The Cyrus example shared what must stay on one server](bugs/nl1-cyrus-shares-too-much.md)
- [SH7. After a restart of its node, a script under `flock` overwrote the next holder](bugs/sh7-restart-spares-heirs.md)
- [MA4. Dovecot's workers outlived their node, and went on showing an old mailbox](bugs/ma4-workers-outlive-node.md)
- [SH3. A holder that had lost its lock file removed the next holder's](bugs/sh3-lock-file-released-twice.md)
- [MA6. A server whose date was three minutes ahead gave one UID to two messages](bugs/ma6-wrong-date-breaks-locks.md)
- [LI5. `syncfs` and `fsync` succeeded after a loss, because another process had used up the error](bugs/li5-loss-is-reported-once.md)
- [LI5. A writer exited with 0 over a lost write](bugs/li5-exit-over-a-lost-write.md)
- [AU1. A write landed after an earlier one that had given `EIO`](bugs/au1-write-after-eio.md)
- [AF1, AF2. A write still followed one that the library had failed](bugs/af1-lazy-write-after-eio.md)
- [AF6, AF7. A lock file outlived its maker after a rename](bugs/af6-renamed-lock-file-stays.md)
- [AF3. `syncfs` through an old descriptor missed a loss after a second `open`](bugs/af3-syncfs-after-a-second-open.md)
- [SH5. A dead maker's lock file did not disappear](bugs/sh5-dead-makers-lock-file.md)
- [OP10. The lock file of a process that had exited was still listed, and blocked `rmdir`](bugs/op10-lock-file-blocks-rmdir.md)
- [SH2. One shell script's `flock` made a reload drop all of the node's locks in that volume](bugs/sh2-reload-drops-locks.md)
- [PR3. A reload dropped a lock that the `flock` command had taken for its shell](bugs/pr3-reload-drops-shells-lock.md)
- [LI16. A stopped process made a reload fence another process that held a lock](bugs/li16-stopped-process-spoils-reload.md)
- [NL2. A process that was handed a locked descriptor over a socket was not fenced](bugs/nl2-passed-lock-fences-nobody.md)
- [NL3. A job under an inherited `flock` was not fenced if its parent had opened the lock's file again](bugs/nl3-reopened-lock-spares-heir.md)
- [NL4. After a cut or a restart, Cyrus answered "550 User unknown"](bugs/nl4-cyrus-bounces.md)
- [NT2. `backup run` on a node with an old map backed up the wrong volume](bugs/nt2-backup-of-the-wrong-volume.md)
- [NT1. A late date backdated backups, and the schedule then pruned the good ones](bugs/nt1-late-date-backdates-backups.md)
- [NT6. `prune` deleted the objects of a running backup's parent](bugs/nt6-parent-is-withdrawn.md)
- [NT3. `erase` destroyed another user's messages in the trash](bugs/nt3-erase-takes-others-trash.md)
- [NC1. Read errors that passed made a node throw its store away](bugs/nc1-passing-read-errors.md)
- [NC1r. A sector that failed for a while cost its rows for good](bugs/nc1r-passing-bad-sector.md)
- [NC1s. A node deleted what its lost rows needed, before they could be read again](bugs/nc1s-contents-of-lost-rows.md)
- [NC2. A failed XFS took its server's mount down](bugs/nc2-error-taken-for-absence.md)
- [NC5. A damaged journal needed room for a second one](bugs/nc5-damaged-journal-needs-room.md)
- [TC4. A node kept the old size of a disk that had been enlarged](bugs/tc4-enlarged-disk-keeps-its-size.md)
- [SH1, LI3, LI12, Y14. A change outlived its caller](bugs/sh1-change-outlives-its-caller.md)
- [LI13. Another thread's lock outlived `exec`](bugs/li13-lock-outlives-exec.md)
- [H5, E10c. A write was lost after its program had closed the file and ended](bugs/h5-close-and-exit-wait.md)
- [H5b, H5d, H5e. Three bugs in the path for a kernel that passes `sync` on](bugs/h5-kernel-passes-sync.md)
- [AL2. Before `finalize`, `close` failed in an outage although its writes were committed](bugs/al2-close-before-finalize.md)
- [AL3. A node's stop killed an idle `fail_stop` program](bugs/al3-exit-guard-gets-a-program-killed.md)
- [AL6. `sendfile` between duplicates of a descriptor overwrote the following bytes](bugs/al6-sendfile-to-a-duplicate.md)
- [D1. A fence that found the recovery table full was lost in a restart](bugs/d1-full-table-drops-fences.md)
- [M1r. io_uring escaped its refusal if the kernel's stack was hidden](bugs/m1r-hidden-stack.md)
- [RL10, Y14r. The node relied on an exit guard that the process did not have](bugs/rl10-no-exit-guard.md)
- [BD2. After a crash beside a hung disk, calls waited for the disk](bugs/bd2-start-on-a-hung-disk.md)
- [AL5b. A `syncfs` waited afresh after a restart of its daemon](bugs/al5b-syncfs-starts-afresh.md)
- [BM6. A rename that changed nothing raised the events of a move](bugs/bm6-rename-between-links.md)
- [BD5. Threads that sought the end of one file waited for a frozen daemon in turn](bugs/bd5-seeks-wait-in-turn.md)
- [RL9. A cancelled thread leaked a descriptor](bugs/rl9-cancelled-thread-leaks.md)
- [V25c, V25d, V25e. More calls met a placeholder behind a link to `/dev/fd`](bugs/v25c-paths-through-placeholders.md)
- [TL1. Exim and OpenSMTPD bounced mail when `dovecot-lda` was killed](bugs/tl1-killed-lda-bounces.md)
- [RL8. Sieve skipped a filter as its node started](bugs/rl8-sieve-skips-filter.md)
- [ML1. With Dovecot 2.4, mail that came by the LMTP socket was bounced](bugs/ml1-socket-bounces.md)
- [ML2 to ML10. The mail examples had been tested small, and on the usual path](bugs/ml2-to-ml10-mail-examples.md)
- [ML11. With mdbox, a fault undid an `EXPUNGE` that had got OK](bugs/ml11-signal-undoes-expunge.md)
- [ML12. At a volume's quota, one UID was given to two messages, and mail was lost](bugs/ml12-quota-reuses-uids.md)
- [MB1. At a quota of bytes, users cannot open or delete their mail](bugs/mb1-quota-stops-deleting.md)
- [MB4. With Dovecot 2.4, a routed IMAP session could wait for a reply for ever](bugs/mb4-proxy-holds-replies.md)
- [KN20. The Dovecot examples passed passwords in the clear, and took mail from anyone](bugs/kn20-dovecots-in-the-clear.md)
- [PC2. After a return to a backup, Dovecot gave used UIDs to new mail](bugs/pc2-uids-are-given-again.md)
- [RL8c. Sieve skipped a filter if `dovecot-lda` began before the mount existed](bugs/rl8c-lda-on-a-bare-mount-point.md)
- [TL4d. Only the manual warned of mbox](bugs/tl4d-doctor-passes-mbox.md)
- [RL7. At a quota, Dovecot renumbered messages and Sieve misfiled them](bugs/rl7-dovecot-at-a-quota.md)
- [TL2. A file with `O_NOFOLLOW` lost its locks and its fence in an upgrade](bugs/tl2-nofollow-loses-locks.md)
- [UL1. inotify missed writes to a file that was upgraded by its reserved name](bugs/ul1-upgrade-hides-writes.md)
- [UL2. A node with only the documented capabilities refused other users' calls](bugs/ul2-missing-capability.md)
- [UL3. An old library gives false errors for changes in an open directory](bugs/ul3-old-library-in-open-directory.md)
- [VL3. A watch got no `IN_DELETE_SELF` if the directory above it had gone too](bugs/vl3-watch-below-a-removed-directory.md)
- [VL5. A stop or a kill in a repeated `flock` gave the lock away](bugs/vl5-stop-gives-a-flock-away.md)
- [VL6. A watcher whose main thread had exited heard nothing](bugs/vl6-watcher-without-main-thread.md)
- [LI2r, J5, J6. Three suspected bugs of the library](bugs/li2r-suspects-in-the-library.md)
- [TL4. A cut during an expunge mangled another message of an mbox](bugs/tl4-cut-mangles-mbox.md)
- [BM7. A slow `open` can miss a removed file](bugs/bm7-open-misses-a-removed-file.md)
- [LB2b, LB2c. Two more differences from tmpfs](bugs/lb2b-directory-gains-a-flag.md)
- [RL6. A lock file outlasted its maker's exit](bugs/rl6-lock-file-outlasts-exit.md)
- [RL5. Under the library, `fallocate` ignored `O_SYNC`](bugs/rl5-fallocate-ignores-o-sync.md)
- [RL1. A lock file that its live maker had forgotten stayed for good](bugs/rl1-forgotten-lock-file.md)
- [RL2. Cyrus answered "550 User unknown" while its node stopped](bugs/rl2-cyrus-bounces-as-node-stops.md)
- [RL3, RL4. A `syncfs` that the node never saw succeeded over a lost write](bugs/rl3-syncfs-is-not-seen.md)
- [MA5a. Dovecot's `subscriptions.lock` outlived its server](bugs/ma5-subscriptions-lock-stays.md)
- [SH8c. Threads that share an open file description cause a false `EDEADLK`](bugs/sh8c-false-deadlock.md)
- [RL11. An `fsync` did not wait for the volume's changes after its file's last one](bugs/rl11-fsync-passes-later-changes.md)
- [W20. An `fsync` succeeds although a write to another file was lost with the primary](bugs/w20-fsync-of-another-file.md)
- [PR7. Beside a crowd on one lock, a healthy reload dropped all of a node's locks](bugs/pr7-withdrawn-wait-counts-as-late.md)
- [RL1r. The holder of a stale lock file read on from its cache](bugs/rl1r-stale-holder-reads-its-cache.md)
- [BF2b. Each reload repeated a fenced process's error](bugs/bf2b-reload-repeats-an-error.md)
- [E19. A new primary gave a lock to a later waiter](bugs/e19-new-primary-reorders-waiters.md)
- [K49. One unanswered call made a reload drop the node's locks](bugs/k49-unanswered-call-costs-the-locks.md)
- [TL3. A fenced holder's descriptors still wrote in its children](bugs/tl3-losers-child-writes.md)
- [XF1 to XF3. Two gaps and a needless error in the fences of inherited descriptors](bugs/xf1-gaps-in-loans.md)
- [YL1 to YL3. What the inspection of lenders missed, and what it cost](bugs/yl1-more-gaps-in-loans.md)
- [A process that was sent a lost `flock`, and closed it, left its child unfenced](bugs/late-receiver-closes-a-lost-flock.md)
- [TL3f and its kin. A holder's children wrote on after its lock had passed on](bugs/tl3f-children-write-on.md)
- [TL3i. A script's children escaped a `flock` that it had left to another process](bugs/tl3i-opener-leaves-a-flock.md)
- [TL3m, TL3j, TL3k and NL2g. Members that a node forgot](bugs/tl3m-families-across-daemons.md)
- [TL3n, TL3p and TL3q. Every closer is a head](bugs/tl3n-every-closer-is-a-head.md)
- [TL3r. An opener from the lock's own tick](bugs/tl3r-an-opener-from-the-locks-tick.md)
- [TL3s. A sharer that closed in a partial cut was not fenced](bugs/tl3s-a-sharer-that-leaves-late.md)
- [TL3h, KN5, CT4, CT10, AX1, AX2 and AX9. A member that could not be traced went free](bugs/tl3h-untraced-members.md)
- [CT9 and CT5. A family was dated wrongly](bugs/ct9-recovery-at-time-zero.md)
- [AX6, AX4a and AX7. Many locks, and no more threads](bugs/ax6-many-locks.md)
- [FD9. A stalled index on a full disk](bugs/fd9-a-stalled-index-on-a-full-disk.md)
- [AX4b. A short lack of descriptors ended the daemon](bugs/ax4b-no-descriptor.md)
- [AX5. A handle of an unknown volume made a healthy node report an outage](bugs/ax5-made-up-handles.md)
- [AX8. A user who filled `/dev/shm` turned a reload into an outage](bugs/ax8-full-dev-shm-and-reloads.md)
- [OW2. With `verify_days`, erased mail could stay in the repository](bugs/ow2-check-is-never-due.md)
- [OW3. `erase --status` said "gone" while a slow disk had the bytes](bugs/ow3-erasure-trusts-the-date.md)
- [RO1. `roll` and `rebalance` reported more than they knew](bugs/ro1-roll-and-rebalance.md)
- [RO3. `roll` took a crash for the reboot that it had ordered](bugs/ro3-roll-takes-a-crash-for-a-reboot.md)
- [`--removed-since` was read in the server's zone](bugs/removed-since-in-the-servers-zone.md)
- [RS1. `--removed-since` silently left out some removed files](bugs/rs1-removed-since-omits-files.md)
- [FH3. The handle of a live file gives `ESTALE`](bugs/fh3-handle-of-a-moving-directory.md)
- [FH9. `open_by_handle_at` gave `EBADF` in an outage](bugs/fh9-handle-gives-ebadf.md)
- [RS2. The rename of a moved directory gives `ESTALE` every time](bugs/rs2-rename-of-a-moved-directory.md)
- [An `undelete` that was given again passed over a hard link](bugs/resumed-undelete-skips-a-link.md)
- [E10c again. A lock handed an uncommitted write on to its next holder](bugs/e10c-unlock-waits.md)
- [YC1. A node that started with a revoked certificate never takes its tenure](bugs/yc1-revoked-at-its-start.md)
- [ZF3. A second undelete doubles a message that was delivered by link](bugs/zf3-undelete-doubles-a-linked-message.md)
- [A second after a takeover, one late heartbeat failed a call](bugs/one-late-heartbeat-fails-a-call.md)
- [SH9. A fenced descriptor still changed its file's attributes](bugs/sh9-fenced-descriptor-changes-attributes.md)
- [ST7. Damage to a replica's index fenced that server's lock holders](bugs/st7-index-damage-takes-locks.md)
- [PR6. A crowd that had lost its locks made other processes' calls fail](bugs/pr6-crowd-of-losers.md)
- [LI15. A fenced process could not sync a directory that it had opened again](bugs/li15-reopened-directory-stays-fenced.md)
- [NL8. Each reload gave `EIO` to a process that had long since been told of its loss](bugs/nl8-reload-fences-again.md)
- [J28, J1. An unlock overlooked a dying descendant whose ancestors were unknown](bugs/j28-unknown-ancestors.md)
- [D2. A process with over 256 threads could read on after losing a lock, without any error](bugs/d2-many-threads-lift-a-fence.md)
- [AR1. A restore of one volume at a time still lacked a moved home](bugs/ar1-restore-by-volumes-lacks-a-home.md)
- [UT1. A restore of one volume filled the root volume, or failed while that was down](bugs/ut1-restore-fills-the-root-volume.md)
- [AR1d. In its own cluster, a restore neither brought back a moved home nor warned](bugs/ar1d-moved-home-in-a-running-site.md)
- [A restore's marker was overlooked after a rename, or stayed where nothing was missing](bugs/markers-after-other-changes.md)
- [TT5r. `ok-to-stop` approved a primary that had just lost etcd](bugs/tt5r-ok-to-stop-just-after-a-cut.md)
- [VL2. With Cyrus's `deliver`, a short cut bounced accepted mail](bugs/vl2-cyrus-deliver-bounces.md)
- [VT1 and VT2. A remote `status` called an outage degraded, and an `on_move` command outlived its limit](bugs/vt1-remote-status-and-on-move.md)
- [`undelete` brought back a delivery's name in `tmp`, and then took that for the message](bugs/undelete-revives-a-deliverys-name.md)
- [UT2. An interrupted creation of nested volumes could not be resumed](bugs/ut2-resume-of-nested-volumes.md)
- [UT3. The smaller side of a partition gave up a healthy rack](bugs/ut3-smaller-side-gives-up-a-rack.md)
- [UT5. `locate` waited out a takeover, and named the deposed primary](bugs/ut5-locate-names-a-deposed-primary.md)
- [AR2. `undelete` skipped the mail of a home that had taken an erased name](bugs/ar2-undelete-skips-a-renamed-home.md)
- [AR3. A backup of a half-restored tree passed for other paths](bugs/ar3-half-restored-tree-passes.md)
- [AR4. After its marker was removed, a restore left the home root's](bugs/ar4-home-stays-roots.md)
- [AR5. `verify` passed for a remade volume without a backup](bugs/ar5-verify-misses-a-remade-volume.md)
- [AR6. `undelete` of a Dovecot home failed for a lock file](bugs/ar6-undelete-fails-for-a-lock.md)
- [AR7. A second `undelete` doubled a filed message, or never reached an earlier file](bugs/ar7-second-undelete.md)
- [A restored lock file lasted, unless its name ended in `.lock`](bugs/restored-lock-file-lasts.md)
- [NT7. With clocks 40 s apart, a removed volume's backup hid the mail at its path](bugs/nt7-removed-volume-hides-mail.md)
- [NT9. A restore brought back erased mail from a removed volume](bugs/nt9-erased-mail-returns.md)
- [NT10. `erase --status` passed while another volume's packs kept the mail](bugs/nt10-erased-mail-in-another-volumes-packs.md)
- [NT11. The last pass of a migration brought back deleted mail](bugs/nt11-last-pass-revives-mail.md)
- [NT12. `undelete` silently left out a file whose name was removed twice](bugs/nt12-undelete-hides-an-earlier-file.md)
- [AH1, AH4. The first fix of MA3 gave mail to a namesake, and listed every user twice](bugs/ah1-mail-goes-to-a-namesake.md)
- [AF4, AF5. The new limit on open files stayed low, and one user could use it up](bugs/af4-limit-on-open-files.md)
- [AL1. A killed child made its parent's descriptor fail for good](bugs/al1-killed-child-breaks-descriptor.md)
- [AD2. A second start in a spell of read errors buried the real journal](bugs/ad2-second-start-buries-the-journal.md)
- [AD2c. Nodes that started during read errors needed a reload after them](bugs/ad2c-unreadable-journal-is-absent.md)
- [AD1. Erased mail came back if the backup store's clock was ahead](bugs/ad1-store-clock-brings-back-erased-mail.md)
- [A new primary put off a backup that was due for a minute](bugs/new-primary-delays-its-backup.md)
- [SR1. One lost block stopped its volume's standby](bugs/sr1-damage-stops-a-standby.md)
- [SR2 to SR5. A standby's volumes, and its deep directories](bugs/sr2-standby-and-its-volumes.md)
- [PC1. One bad table made a standby destroy its good copy](bugs/pc1-standby-destroys-its-good-copy.md)
- [SY1. The way back destroyed the mail that only the old cluster had](bugs/sy1-way-back-destroys-mail.md)
- [SY6, SY7 and SY9. Removed volumes stopped a standby and its promotion](bugs/sy6-volumes-that-stop-a-promotion.md)
- [SY2, SY3 and SR5. A promotion finished a drill, forgot holds, and passed over empty volumes](bugs/sy2-promotion-finishes-a-drill.md)
- [SY4 and KN23. Erased mail stayed in a standby](bugs/sy4-erased-mail-stays-in-a-standby.md)
- [SA1 to SA8. A standby's erasures trusted a file's date, and `--discard` did not wait for a backup](bugs/sa1-erasures-trust-a-date.md)
- [SY5. A lock file that was held during `follow` never ended](bugs/sy5-lock-file-outlives-a-drill.md)
- [PC4. A second `follow` did not reach running followers](bugs/pc4-followers-keep-the-old-store.md)
- [`backup run --quick` read the whole index](bugs/backup-run-scans-the-index.md)
- [AH3. A volume forgot its accepted loss](bugs/ah3-loss-is-forgotten.md)
- [AH2. A node still made a copy beneath a missing disk](bugs/ah2-copy-beneath-unrecorded-disk.md)
- [AH6. An empty disk was refused as "not mounted"](bugs/ah6-empty-disk-is-refused.md)
- [AH7. `doctor` passed a node that refused to start](bugs/ah7-doctor-misses-a-missing-disk.md)
- [AH5. A peer without etcd refuses a node that has returned](bugs/ah5-peer-without-the-map-bars-a-node.md)
- [Y24. The waits for quick reloads were added up](bugs/y24-quick-reloads-add-up.md)
- [LI8. The linked crate missed a new umask or root](bugs/li8-crate-misses-umask.md)
- [LI7. One copy of the library missed the other's write](bugs/li7-two-copies-of-the-library.md)
- [LB2. An upgrade lost `O_NOFOLLOW`](bugs/lb2-upgrade-drops-nofollow.md)
- [LI6. Threads got `EIO` from lazy directories in a takeover](bugs/li6-directory-upgrade-gives-up.md)
- [SE6. Three differences from Linux's permission rules](bugs/se6-differences-in-permissions.md)
- [SE4, PR5. A quota refused a write that fitted](bugs/se4-quota-refuses-what-fits.md)
- [SE7. Under umask 0, everybody could write to a node's files](bugs/se7-open-umask.md)
- [SE8. One user could fill a node's table of processes](bugs/se8-one-user-fills-the-processes.md)
- [ST2. A bad sector at the end of a table stopped a node for good](bugs/st2-bad-sector-in-a-table.md)
- [ST3. A replica that had missed more than its main disk held never caught up](bugs/st3-catch-up-beyond-the-main-disk.md)
- [Z1. A replica of a large volume kept falling out of sync](bugs/z1-replica-relapses.md)
- [ST6. A disk that gave errors took the mount down](bugs/st6-failing-disk-stops-the-mount.md)
- [ST9, DE4. An index took no writes although its disk had room again](bugs/st9-index-stays-read-only.md)
- [ST8. A node with a hung disk stopped following the map](bugs/st8-hung-disk-stops-the-map.md)
- [SX2. A node with many open files did not recover from a takeover](bugs/sx2-open-files-outlast-a-takeover.md)
- [SX5. A file that was created across a takeover had no callback](bugs/sx5-resent-create-has-no-callback.md)
- [SX1, SX3. First changes under the library took quadratic time](bugs/sx1-one-name-for-all-exit-guards.md)
- [ST5. A primary with a full disk neither repaired a block nor handed over](bugs/st5-full-primary-keeps-its-damage.md)
- [J4. The library missed the threads of `SIGEV_THREAD`](bugs/j4-threads-of-notifications.md)
- [RC1, RC4. A damaged inode or directory kept a node down, or without its copies](bugs/rc1-damaged-metadata.md)
- [PB7. Servers whose names had only IPv6 addresses formed no cluster](bugs/pb7-names-with-only-ipv6.md)
- [B5. `top` could not name the busy user](bugs/b5-top-cannot-name-the-user.md)
- [RC1c. A salvage opened a dead table thousands of times](bugs/rc1c-dead-table-reopened.md)
- [RC3. A flipped bit on one disk was written into the map](bugs/rc3-flipped-bit-reaches-the-map.md)
- [CO3. The wait of the library's probe was not counted](bugs/co3-probe-is-not-counted.md)
- [CO7. A freeze of the local daemon was not counted](bugs/co7-freeze-is-not-counted.md)
- [AL5. A close waited afresh after a restart of its daemon](bugs/al5-close-starts-afresh.md)
- [AL4. Threads that shared an offset waited for a frozen daemon in turn](bugs/al4-threads-wait-in-turn.md)
- [H7-reload. A reload beside a hung disk kept calls without limit](bugs/h7-reload-on-a-hung-disk.md)
- [Y22. A reload beside an unreachable primary fails calls on sound volumes](bugs/y22-reload-fails-sound-volumes.md)
- [J15. Calls failed early when a second fault followed a first](bugs/j15-early-errors-at-a-second-fault.md)
- [NC3. Volumes stopped if a link dropped only large packets](bugs/nc3-only-large-packets-are-lost.md)
- [RD7. A server failed calls for up to 10 s after its link had recovered](bugs/rd7-a-dropped-greeting-hangs.md)
- [NC4. At a round trip of 500 ms, nodes could not connect](bugs/nc4-crossed-dials-on-a-slow-network.md)
- [NC7. Many large reads overflowed a link's queue](bugs/nc7-reads-overflow-the-link.md)
- [TC5, TC6 and TC8. An aborted change, a distant takeover, and a late freeze](bugs/tc5-tc6-tc8-limits-of-the-deadline.md)
- [Y23. Five seeds of the simulator gave an unexplained `EIO`](bugs/y23-five-seeds.md)
- [AU2, and two other runs of the audit that broke a time limit](bugs/au2-leads-of-the-audit.md)
- [BD1. Closes were charged for a freeze that had ended](bugs/bd1-closes-inherit-a-freeze.md)
- [O4. Changing `seal.key`](bugs/o4-changing-the-seal-key.md)
- [LI2d. A handler that forked during the search for a path's mount crashed its child](bugs/li2d-fork-in-the-search-for-a-mount.md)
- [A new node did not start with `--config config.toml`](bugs/configuration-by-its-bare-name.md)
- [DF4. A process that defers was killed for a close, long after its error](bugs/df4-killed-for-a-close-after-exec.md)
- [A process that had used every descriptor was killed at its exit](bugs/killed-without-its-exit-guard.md)
- [Y13. A call on a lazy directory could take 8 s across two faults](bugs/y13-upgrade-starts-a-new-deadline.md)
- [UF1. A holder that locked again during a takeover lost its `flock`](bugs/uf1-holder-queues-for-its-own-lock.md)
- [VL1. A `flock` that an upgrade had lost came back in a takeover](bugs/vl1-dropped-flock-comes-back.md)
- [VL4. Two readers that tried to upgrade a `flock` never got it](bugs/vl4-failed-upgrade-keeps-its-flock.md)
- [J8. A handover just after a heartbeat fenced a guest's opener](bugs/j8-handover-fences-an-opener.md)

### After release 0.6

- [CQ1. A stream's buffer was lost before the exit, with status 0](bugs/cq1-stream-is-lost-before-the-exit.md)
- [CQ2. The library's last message overwrote a synced file](bugs/cq2-last-message-overwrites-a-file.md)
- [CT1. A failed lock used up the error of a lost write](bugs/ct1-lock-uses-up-an-error.md)
- [CT2. A stream's buffer was lost with status 0](bugs/ct2-stream-outlives-its-mount.md)
- [CT3. A container's first process was not killed](bugs/ct3-first-process-is-not-killed.md)
- [DA1. A rollback and a second upgrade cost a sound node its marks](bugs/da1-false-alarm-after-a-rollback.md)
- [DA2. A peer that could not reach etcd ignored a rebooted node](bugs/da2-reboot-is-unheard.md)
- [DA4. Before `finalize`, a reverted server votes without its check](bugs/da4-vote-without-the-map.md)
- [FB1, FB2. Too many orphans were members of a lock's family, and on some nodes too few](bugs/fb1-fb2-orphans.md)
- [TL3v. A close that the supervisor failed left no trace of a lock's sharer](bugs/tl3v-refused-closes.md)
- [DK1. An image that booted an earlier release wiped its watermark](bugs/dk1-old-release-wipes-the-watermark.md)
- [DK3. Without room for a second journal, a node never came back](bugs/dk3-no-room-for-a-second-journal.md)
- [DK4. Four new journals hid a rollback](bugs/dk4-forgotten-journal.md)
- [DK5. A damaged note hid a rollback](bugs/dk5-damaged-note.md)
- [DK7. A snapshot with memory was never noticed](bugs/dk7-snapshot-with-memory.md)
- [DK9. `status` advised `accept-loss` while the volume was recovering](bugs/dk9-loss-accepted-too-soon.md)
- [KN3. An error in one volume hid a loss in another](bugs/kn3-error-hides-another-volumes-loss.md)
- [RA1. An `exec` forgot a lost stream](bugs/ra1-exec-forgets-a-lost-stream.md)
- [RA2. More calls dropped a stream's buffer, with status 0](bugs/ra2-seek-drops-a-stream.md)
- [RA3. An error in `/proc` killed a program at its exit](bugs/ra3-foreign-stream-kills.md)
- [RA4. One write in doubt kept every later lock of its process](bugs/ra4-old-write-keeps-every-lock.md)
- [RA5. A lock was kept over a write to a removed volume](bugs/ra5-lock-outlasts-a-removed-volume.md)
- [RD1. A process that had lost a lock went on reading from its cache](bugs/rd1-cache-outlives-a-lost-lock.md)
- [RD4. A lock passed on over a write with an unknown outcome](bugs/rd4-lock-passes-over-doubt.md)
- [TC1g. A clone with the same firmware UUID was the same server](bugs/tc1g-clone-with-the-same-uuid.md)
- [TC1i. A replaced server gave stale reads, if its session had been inherited](bugs/tc1i-inherited-session-of-a-replaced-server.md)
- [CR7 and FL2. A straggler got volumes back at once, and load kept primaries moving](bugs/cr7-probation-in-one-shard.md)
- [FL1. Overload gave `EIO`](bugs/fl1-overload-gave-eio.md)
- [QS3. A call's long wait was taken for a pause of the daemon](bugs/qs3-a-long-wait-is-taken-for-a-pause.md)
- [SX7. In a burst, large writes waited for a link that was idle](bugs/sx7-large-writes-wait-for-an-idle-link.md)
- [LM6 and OT6. Many volumes together flooded a link](bugs/lm6-ot6-volumes-flood-a-link.md)
- [RD2 and RD3. Between distant sites, a stop or a takeover failed calls](bugs/rd2-rd3-distant-sites.md)
- [NW3. A silent name server made etcd seem down](bugs/nw3-silent-name-server.md)
- [`emberfs check` reported torn writes that it had torn itself](bugs/checker-tears-a-long-read.md)
- [`postfix_delivers_without_fuse` failed now and then](bugs/second-postfix-agent.md)
