# Attacking replication and the engine by reading

Someone who had not written `replication`, `engine` or the journal's recovery read them looking for
a lost confirmed write, a stale read, a write out of order, an unfenced writer, a lock held twice, a
call that hangs, a panic, or a volume stuck for good. Reading proves nothing absent:
[model.md](model.md) and the simulator are the evidence for what is called safe here.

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
  Backlogs ([file-leases.md](file-leases.md)) close it, and the model now checks them.
- A logged write that waited for room at a handover could be overtaken at the heir.

## Open

Found by reading, and not reproduced.

- **An import makes a copy unusable until it ends, even a repair of one file.** If one replica is
  catching up, the other is repairing, and the primary's disk is lost just then, no copy can be a
  source, and the volume is lost. That is three faults, but only one whole disk need go at the end.
- **A newcomer drops its undigested records** when it has not heard from the primary for a term and
  the map does not name it. If the primary's swap then lands late, and the remaining replica has been
  behind throughout, the last records are on one disk until either catches up.
- **A lock can outlive its owner's close** if one thread waits for it while another closes the file,
  and the two answers cross. It is freed with the session.
- **Waits can add up behind the kernel's locks** if both replicas answer heartbeats and neither can
  flush: the primary still counts as heard from, so each call gets its own five seconds.
- **A deaf node that keeps opening sessions** holds up the reclaiming of unlinked files.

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
