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

## Found by reading, then reproduced and fixed

These stood open for a while. Each now has a test that was seen to fail before its fix.

| hole | fix |
| --- | --- |
| A repair of one file made a copy unusable until it ended. With the other replica catching up, the loss of the primary's disk lost the volume. | A repair is gathered in memory first ([replication.md](replication.md)). |
| A newcomer that was cut off dropped its undigested records, and a late swap of the map then left confirmed records on one disk. | It keeps them until the map shows a later epoch, or the primary has it erased. |
| A lock outlived its owner's close, if a wait for it was granted after the close, or its grant overtook the answer to an earlier unlock. | The route gives back the first, and remembers the second. |
| With replicas that answered heartbeats and could not flush, each call got its own five seconds. | A primary that has committed nothing for 2.5 s says so, and counts as silent from when that began. |
| A deaf node that kept opening sessions put off the reclaiming of unlinked files for ever. | A node that had no session is waited for only from its first renewal. |

## Open

Found by reading, and not reproduced. Each needs one copy's disk lost while *both* others are in the
middle of an import, and then loses the volume.

- A repair larger than a quarter of the journal is applied as it comes. It begins only while two other
  copies are complete, but the second replica may begin an import just afterwards.
- A node that crashes while it applies a gathered repair is left incomplete until it imports again.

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
