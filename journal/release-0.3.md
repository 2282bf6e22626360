# What release 0.3 changed

This is the full list of what protocol version 2 added, and of what the release began to refuse. [The changelog](../CHANGELOG.md) has what an operator must do.

Protocol version 2 is frozen. Supports protocol versions 1 and 2. A new cluster starts at version 2. A cluster of 0.2 stays at version 1 until
`emberfs finalize` is run, and until then lacks the fixes that need version 2. Others apply only once the node's unit, and
the processes that have the library loaded, have been restarted. The reload that replaces a daemon of 0.2 still fences processes that
have used byte-range locks.

A daemon that restarts now keeps the supervisor's `mount`, `data_dir`, `log_dir` and `runtime_dir`, whatever the file says by then. Under a
supervisor of 0.2 it refuses to start if its runtime directory has changed.

## Formats

- Process logs are no longer files in `runtime_dir`. The supervisor holds them, and a small intent file that 0.2 can read
  stands for each. Until the supervisor has been restarted, a crash of the daemon fences every process that may have lost a write.
- `data_dir` has a new file, `removed.jsonl`, with the volumes that have been removed. So a restored map no longer brings one back, with the old names and modes above it, while its nodes are down.
- The ids of the backups that one `backup run` makes share the first six digits of their random part, so that `prune` counts them as one. The `prune` of 0.2 counts each.
- If a directory became a volume after the last backup of the volume above, a restore puts its old files in `EMBERFS-DISPLACED-ID-N`, and lists that under `displaced`. They were mixed into the volume, or failed the restore.
- In version 2, the node that takes a backup asks the volume's primary whether its snapshot has every mount point. If it has not, the node takes another, and the first backups of volumes that are made meanwhile can be dated up to 2 s late.
- The temporary names of a restore end with a checksum, and the attempt that finishes an interrupted restore removes such files.
- In version 2, a node can ask the others to repeat the order to remove a volume, so that its directory opens again after an accepted loss. `status` lists in `unlisted` the volumes to which a lost way cannot be made again.
- After an accepted loss of the root volume, the next 8,192 volume numbers are skipped.
- The first `volume create` after a restore of etcd skips tens of thousands of volume numbers, unless every node has been up since.
- A forgotten node that is taken back erases its copies of the volumes that were removed meanwhile. It used to revive them. It keeps and reports those of volumes that were made before `finalize`.
- In version 2, `volume create` puts a random nonce in the volume's entry, as the last item of `way`. An old order to remove a volume cannot erase a later one with the same number. A volume that is removed while the map lacks it stays removed after a later restore.
- In version 2, a node says so when it closes a session for lack of use. Removed files were not reclaimed for the next 3 s, so writes at a quota got `EDQUOT`.
- `runtime_dir` has a new file, `directories`, with the directories that the kernel has cached.
- The supervisor keeps a restart proof for the daemon. In version 2, a daemon that restarts with its own disk counts at once, and needs no etcd to go on serving. Restart the node's unit to get that.
- In version 2, a node tells a new primary how long its waits for locks have lasted, so the waiters keep their order.
- In version 2, a copy can tell another that it has claimed an epoch for it.
- A change log keeps a summary of its oldest records, so an import that is over 524,288 records behind can still keep what the other copies have lost.
- Thousands of changes among a source's lost rows no longer make an importer drop its sound version of all the others.
- The causal clock starts from the date, and a primary renews no session after a leap of it until a replica has heard the new time.
- In version 2, heartbeats and the messages of sessions carry a causal clock. So a primary that was paused together with its replicas serves no late call once it has heard from the next holder of that call's lock.
- A primary that is stopped just after a lease holder has fallen silent stays about a second longer, and hands over. It used to leave with its lease, so that calls failed.
- A reload keeps locks during a takeover, also on a node that has no copy, whose stop can therefore take 4 s longer. A stopping primary hands over even if both replicas' disks are full.
- A daemon that is reloaded leaves the sessions that hold locks or lock files in `kept-sessions`, in `runtime_dir`. Release 0.2 ignores that, and fences their holders.
- The recovery table records the losses that `syncfs` has yet to report.
- In version 2, a primary warns nodes of a lost write lease as it happens, and records the open files of each node whose session has ended. So the loss is also reported after a change on the same node, after a handover, and if the primary was lost too.
- A node that opens a session says whether it lost leased writes with the last one. Such a loss is also reported to a node that was away, and after another node has changed the file.
- The recovery table records who took a lock that an open file has lost, the owner of an `fcntl` lock, which locks no child inherits, and the greatest open handle.
- A node tells the primary which calls are by a lock file's holder, and the file's inode records which name is the lock, and the holder's session.
- `emberfs init` draws a `cluster_id`, which is in `cluster.toml`, `config.toml`, `identity.toml`, the map's entries (in their format 2),
  the greeting between nodes, and the backups. Those show it after the cluster's name, as in `mail@5f0c3a9be1d27648`. Release 0.2 cannot
  use such a cluster. A cluster that 0.2 founded has no id.
- In version 2, a change that may rely on a lock in another volume carries a deadline, a renewal carries the primary's clock, and a node can
  abandon its old session before it replaces it. The recovery table records such changes, and who has lost a lock.
- If `/dev/shm` has no inode left, a node makes its default runtime directory in `/run`. Restart such a node to go back to 0.2, instead of reloading it.
- In version 2, the shared area keeps a change log while another copy is behind, and a chunk can say which of its damaged bytes are unchanged.
- In version 2, an import resumes after a restart of either node, even on a disk that is low on space. The shared area stores how far it has come, and a fetch and a chunk can say so.
- In version 2, each epoch has a random id, which copies store and compare. A copy that belongs to a fork records that in its metadata and is kept, and `status` lists it in `forks`. A former member says where its log ends when it asks to erase its copy.
- `data_dir` has an empty file, `running`, from a node's start until it stops in good order, when it is renamed to `stopped`. The runtime directory records the latest upgrades of descriptors, and when a recovery table was found gone. The recovery table records that a primary has yet to hear of lost leased writes.
- A journal that has been idle for 10 ms gets a flush marker, which 0.2 reads as a truncation of nothing.
- The index keeps a whole spare copy of each recent table, partly in files named `*.start`, which release 0.2 deletes.
- `emberfs init` also draws `seal.key`, which `emberfs enroll` copies to each node. It authenticates the entries in etcd, so one that is written by hand is ignored.
  Commands that use the map must be able to read it, and a configuration with a `cluster_id` and etcd must name it.
- A copy's list of unclean elections marks those that followed an accepted loss. In version 2, a copy can say in an election that its records are of no use.
- In version 2, each renewal comes with a filter of the node's open files, and a metadata entry records the write leases that were lost. While
  another node has a file open, changes to it on the primary's node wait for their commit, and are not logged. The library's `fsync` can renew its right to log writes.
- In a finalized cluster that 0.2 founded, a node records its authorities in `authorities.json`, and refuses a directory that was used under others. Until it has that record, it refuses a `data_dir` whose `revoked.pem` is another authority's. If the node was only down throughout a rotation, delete the file that the error names.
- A node keeps a copy of `identity.toml` in `identity.spare.toml`.
- The recovery table has entries for a process's fence on one file, and for a filter of fences that it has no room for.
- In version 2, an `rmdir` or `rename` names the directory that its kernel expects it to remove. If other machines move that twice during the call, it fails with `ESTALE`.
- In version 2, a node can look up two names in one call. So `ln -f` on the bare mount does not give `ESTALE` while another machine writes to the file.
- In version 2, a primary answers an `fsync` that may miss a lost leased write with a message of its own, until the node has acknowledged it. The recovery table records which of its processes are still owed that error.
- In version 2, nodes pass on probes that find a deadlock of `fcntl` locks over several volumes, and a request for a lock says whether its process holds another.
- In version 2, a session records the id of its node's recovery table, which is in the new file `table-id` in `data_dir`.
- In version 2, a handover records how much is left of the term of each session that has fallen silent.
- In version 2, a change that waits for room on the disks does so on its own node, and the primary says when there is room.
- In version 2, further metadata entries list the lost write leases that have been reported, if there are thousands.
- In version 2, the stream records that a node has closed its session, or is stopping, with no write lease.
- In version 2, a lease promise carries its replica's clock, by which a primary in a virtual machine notices a pause.
- A call between nodes can have the role `OnlyAtEnd` (version 2).
- Version 2 adds the order to remove a volume, and a record of each mount point in the parent volume. Volumes that were made at
  version 1 get their records when the cluster is finalized. From then on, the `volume` commands of 0.2 cannot remove a volume.
- `emberfs init` writes `first_version` into `cluster.toml`, and `emberfs enroll` copies it into `config.toml`.
- In version 2, a call from the mount can carry its caller's capabilities, after the groups.
- In version 2, a primary says if only a waiter stands in the way of a lock, so that a process which has inherited a lock can overtake that waiter.
- In version 2, nodes send each other the list of revoked certificates. That list may now hold several CRLs.
- In version 2, a volume records when it has made the directories above its inner volumes again after `accept-loss`.
- The shared area gains a file `reserve`, of the size of the journal and up to 32 MiB more. It holds space that was already kept free. After a rollback to 0.2, delete it.
- A backup repository gains `receipts/` and `damaged/`, which release 0.2 ignores. After `finalize`, do not prune with release 0.2: `verify` would miss the backups that it removes.
- A restore of volumes into their own paths leaves a record in the repository's `restores/`, and `prune` keeps an earlier cluster's last backup above a removed volume. So the restores of a rebuilt cluster no longer bring back volumes that it does not have.
- In version 2, `backup run` first has each primary collect the writes that have returned but not reached it. So it can wait for a dead node's lease.
- `EMBERFS-MAYBE-MOVED-ID` also gets each lost name of a file with several hard links.
- `prune` keeps an expired backup that has a file which damage has cost the later ones, even if those lack no more bytes.
- `backup restore --at` needs `--allow-missing-volumes` if a volume has only later backups, even if the volume above has none of that time either.
- In version 2, a backup can mark a directory as incomplete. Do not restore such a backup with release 0.2.

## Refused or removed

- Changes that exceed a volume's quota get `EDQUOT` at once for 2 s, once such changes have waited in vain for 2 s in all for removed files to be reclaimed.
- For the first 3 s after a disk has filled, a change that needs room waits instead of failing with `ENOSPC`, in case removed files make room.
- In version 2, if a node was unreachable while a volume was taken over from another node, one `fsync` fails on each file that it had open there, since the file may have lost a change.
- In version 2, a volume whose copies have restarted does not recover while three other nodes of its group are down, until one starts or is given up.
- Under the library, `fork`, `posix_spawn`, `exec` and their like fail if a lazy descriptor has a `flock` and cannot be upgraded, as in an outage of its volume. A lost lock does not prevent the upgrade, and the child is fenced.
- In version 2, a node that is back within 3 s of a crash of its machine waits for its old sessions to expire before it serves their volumes.
- While an inheritable lock has lapsed, or is lost and its file is still open, the library's writes to the node's other volumes wait for the daemon instead of being logged.
- Before `finalize`, `volume create` and `volume remove` fail while the root volume is unavailable, since they ask it for the cluster version. A new node of a finalized cluster used to act at version 1.
- After `umount -l` of a node's mount, `status` reports that, `/readyz` gives 503, and `doctor` fails, which refuses a reload.
- A node does not start if its mount point is not empty. Before you restart a node of 0.2, look below its mount: `mount --bind / DIR` shows what is there.
- On the bare mount, `access`, `link` and a lock from `SEEK_END` give `EIO` while a loop of `fallocate` keeps the kernel from learning a file's new mode or size. A new mode alone does not affect locks.
- The primary checks permissions again for each `open` and each truncation by path through the mount.
- After a daemon restarts, a caller that it cannot inspect is judged by its user and primary group alone, for the files that have stayed open for writing.
- Root outside a node's pid namespace cannot remove or rename another user's file in a sticky directory that it does not own.
- On the bare mount, a lookup of a file waits until the removal of another of its links has ended, so that `link` no longer gives a false `ENOENT`.
- On the bare mount, a crowd of calls on one file or directory gets `EIO` if its queue and a takeover together would take over 5 s.
- A node in a virtual machine, or on a processor other than x86, no longer relies on leases. A replica confirms each call, and nothing is cached or logged, which
  is slower. `clock_runs_through_pauses = true` restores the leases, if the hypervisor never stops the clock.
- On the bare mount, every read first passes a fanotify gate, which makes it slower. `sendfile`, `splice` and `copy_file_range` leave `O_DIRECT` set on
  their source, and `copy_file_range` can give `EPERM` for 5 s after an outage. The gate needs a restart of the node, `CAP_SYS_ADMIN` and `CAP_SYS_PTRACE`.
  `emberfs.service` now has systemd keep the gate, so after a node is killed whole, reads on its old descriptors give `EPERM`.
  Without the gate those three calls give `EINVAL`: use the library, `O_DIRECT` or `read`. **So they do from the reload that replaces 0.2 until the node is restarted**, and `emberfs doctor` warns of that.
- `shared_mappings` is removed, so Cyrus is not supported. A node that has it set does not start: remove it, and restart the node.
- A lock that is counted from `SEEK_END` gives `EIO` if its file's size changed during an outage. Without the gate it does so in every outage.
- The client library no longer keeps a lazy working directory. `chdir` goes through the mount, and so does opening a
  directory by a relative path. So does a plain `read` or `write` on any real descriptor, and so every one under `--real-descriptors`.
- Writes to a real descriptor that is open only for writing are no longer logged. They wait, so that `lseek` to the end cannot give an old size.
- Under the library, `syncfs` reads a reserved attribute on any file system that has no disk of its own, such as tmpfs. It used to skip the wait if its descriptor's number had been used outside the mount.
- The node no longer limits a process to 64 upgrades of lazy descriptors at once. Further ones silently dropped `fcntl` locks.
- If the daemon restarts in the middle of a descriptor's upgrade, neither many other upgrades nor another thread's close of the file makes the next daemon drop an `fcntl` lock.
- Under the library, a call on a descriptor that another thread is upgrading waits until the upgrade has ended. A close in that moment could cost a later `fcntl` lock.
- The library no longer forgets a descriptor, and drops its file's locks, when one thread closes it and makes it again with `dup` while another looks at it.
- A process whose table of lazy files is full creates files through the mount. An exclusive create used to make its file and give `EEXIST`.
- A listing's page can exceed its limit, or end early, so that it does not part names with the same cookie. The second of them used to be skipped.
- Under the library, `stat`, `open` and `fopen` through a link to `/dev/fd/N`, and a socket's address below `/proc/self/fd`, upgrade every descriptor. A transfer keeps only 4 KiB on the stack.
- Under the library, `flock` on a directory gives `ENOLCK`. It never excluded other machines.
- A write of over 64 KiB gets `ENOMEM` once its user, other than root, has 512 MiB of them under way on that node, or less if other users have many.
- A wait for a lock gets `ENOLCK` once its user has 1,536 in that volume on that node, or fewer if other users have many.
- `backup run --repo s3://...` needs an access key, and refuses the `AWS_*` variables that name a token file or a role.
  A node's own `[backup]` may still use them.
- A restore of several volumes can add a directory `EMBERFS-MAYBE-MOVED-ID` to each, with the files that may have been moved to a volume whose backup is older.
- Every backup, scheduled or not, downloads and checks the objects that it uses again. It takes about as long as a full one, so a large cluster may need a longer `interval_s` ([backups](../docs/backup.md)).
- `backup run` on several volumes backs each up twice, so that it misses no file that is moved between them. `--keep-last` counts the two as one. A restore says since when other moved files may be missing.
- A restore fails, once every file is in place, if a directory above an existing volume lacks the owner, mode or extended attributes that it has in the backup.
- `locate`, `fsck`, `accept-loss`, `volume set`, `volume move` and `backup run` follow symbolic links inside the mount. All but `locate` refuse a path that does not exist.
- `volume create` and `volume remove` refuse a path with `..` after a name.
- A restore stops at a volume whose manifests are all lost, unless it is given `--keep-going`.
  Add `--no-follow` to `locate` in your `on_move` script, as in the example, so that it does not wait for a volume that the node cannot reach.
- The runbook's restore of etcd now gives a new `--initial-cluster-token`. Add it to your own procedure, since health probes can otherwise hide the restore from the nodes.
- A backup replaces an object that gives `EIO`, as it does a damaged one, and `verify` reports which backups need it.
- `backup restore --keep-going` also goes on past a volume whose manifest or index is damaged.
- `node drain` fails, instead of waiting for ever, if the volumes that remain have had no primary for 10 to 20 s. The node stays draining.
- A node that has left a volume and keeps a diverged copy is degraded until it is wiped, and `status` lists the volume in `forks`.
- `backup list`, `verify` and `prune` refuse a path that is in no backup. It used to select the volume above.
- A node makes its bare mount point immutable, so that not even root can write there. Run `chattr -i` before you remove
  it.
- Commands ignore the mounts of other ordinary users, even when root runs them, and refuse a node's configuration that
  such a user owns.
- Reads and writes through io_uring give `EOPNOTSUPP`. Restart a node that ran 0.2, since a reload cannot enforce that fully.
- A write or truncation that may rest on a stale size gives `EAGAIN` if the node cannot inspect its caller, as with `io_submit`.
- `rmdir` and `rename` refuse a directory that an interrupted `volume create` has closed. Use `volume create --resume`, or
  `volume remove --destroy-files`. The latter is refused while two of the volume's nodes are down and not forgotten.
- `keys revoke` fails for as long as a revoked certificate can write to etcd. With etcd 3.4, restart its members with
  the new list, and run the command again.
