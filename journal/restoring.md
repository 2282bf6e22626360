# A map that goes back in time

> - **Problem.** A map that is restored from a backup could bring back a volume's former copies, and
>   so fork the volume.
> - **Options.** A tombstone on the copy that leaves, the membership as an entry in the stream, or a
>   versioned membership (a "roster") beside the stream.
> - **Decision.** The versioned membership, with joint consensus. A change of copies costs two more
>   flushes, and no writer waits for them.

"A map restored from an old backup costs time, never data" was true only if the backup was newer than
the last change of copies, and no disk was lost as well. The random test steered clear of both, and a
scenario even asserted the fork. The map was doing three jobs that nothing else could do, and each
needed another home. Except where it says so, the alternatives were weighed on paper and not built.

## Who holds the copies

`former_copies_do_not_take_over_under_a_restored_map` shows the loss: both replicas are replaced
without hearing of it, the map is restored, and they elect one of themselves.

- *A tombstone on the copy that leaves* is the obvious cure, and is not one. The usual reason to
  replace a copy is that it is dead, so it cannot be told.
- *The list of copies in the stream*, as in Raft. Digestion, snapshots and imports would all have to
  carry it, and a node that has erased its copy would forget it.
- *Chosen:* a numbered **roster** beside the stream, as in MongoDB's logless reconfiguration. It is one
  journal entry for each volume, which outlives the copy. Each vote shows it, and the latest wins. It
  is the copies that *stay* that must know: a majority of the old ones has it before it takes effect.

Swapping one copy for another leaves majorities that do not meet: {A, C} of the old, {B, D} of the new.
The swap in the map used to decide between them. Going by way of {A, B} needs no new kind of roster,
but if A then dies the volume stops until an operator comes. So there is a joint roster, under which
a takeover needs both majorities, and whoever wins one carries the change on or turns it back.

A change now costs two more flushes, and no writer waits for them. A takeover writes one more entry,
in the same flush as its opening record. It costs no further write to the map.

## What a lost disk had sealed

A node with an empty disk learned from the map which epoch it might have sealed. With the map
restored it follows a primary that it had helped to depose, and the two are a quorum. They cannot tell
this from the harmless case in which the third copy is merely dead: every message is the same.

- *Always hear the third copy*, as Viewstamped Replication does. Then, with one node dead, a restart
  of a second that takes more than a lease's term stops the volume until an operator comes.
- *Believe a disk that does not look lost.* An old image of it looks the same.
- *Chosen:* the primary **vouches** for a returning replica if it can show that it had no successor.
  Promises show that. So does the map, if the primary has read it without a gap of two seconds ever
  since its last promise: etcd cannot be stopped, restored and started in that time.

The price is paid when both replicas were away, *and* the primary lost sight of the map meanwhile, as
when etcd runs on the same three servers. One replica's return used to be enough. Now it takes both,
or `emberfs give-up`, and status says so.

## Which numbers have been given

A random number of 20 bits is only unlikely to repeat. A long random name beside the number detects a
clash, but a node can hold only one of the two volumes. So the root volume counts the numbers, in its
stream. Creating a volume now needs the root volume to be up.

The test for this showed something worse. While the map had forgotten a volume, its path led to the
empty directory underneath: mail seemed to be gone, and new mail went where it would later be hidden.
That directory is now *closed* before the volume is made, and gives `EIO`.

The same step closes the gap in `volume remove`, between finding a volume empty and removing it. We
meant to offer `--undo` for a removal that is cut short, and found no order of steps in which it could
not race with a removal that was only slow. So closing a volume is final. It is empty, so the way back
is to finish the removal, by giving the command again, and to make a new one.

## Giving up on the wrong node

`give-up` and `forget --abandon-copies` now ask everyone who shares a volume with the node, and are
refused if any hears it. But a node that nobody hears can still return. If it had digested records
that the others went on without, it used to take their records as following on from its own, and
became a trusted copy with different contents. And it could make the others drop their undigested
records, by telling them what it knew to be committed. Now such an epoch is noted beside the roster.
The node's copy is *stranded*: it takes no part, and is never erased. A forgotten node is refused at
the door as well.

## Can the tests fail?

Each scenario in `restore.rs` that is about a loss was seen to fail before the change. Afterwards we
broke four rules by hand. Not reading the roster back from the journal, and vouching for everybody,
were each caught by scenarios and by the random test. Both rules of the joint roster could be broken
unnoticed, and now have a scenario that cuts a replica off at each moment of a change.

Beyond the default seeds, the random test twice found a primary that left the map wrong, which is mended,
and no loss but the second below. 2,500 runs of the simulator with only restores, moves, pauses, cuts
and lost disks put 1,003 entries back to former copies, and broke no promise.

## Noticing the restore

All that still left two forks, and the tests steered clear of both. Former copies do not remember that
they are former if two have lost their disks and the third was never told. And under a backup from before
a volume's first start, a lost disk and a copy that never heard of it founded it again. Both have one
cause: a node that starts has only the map's word. These were weighed on paper:

- *Never count two empty disks*, and have the root volume record each first start. An old image of a disk
  does not look empty. And the root volume can be the one that forks.
- *Let any node that has seen a later revision mark the map.* In the cases that matter those nodes are down.
- *Suspect the map after every long outage.* Then each power cut needs an operator.
- *Store etcd's cluster id in each entry.* That was our plan, until we worked out that the id is a hash of
  the members' addresses and a token. A restore in the same place keeps it, unless told otherwise.
- *Chosen:* a restore keeps etcd's revision and starts Raft's log afresh. Every revision takes an entry of
  that log, so entries less revisions never falls otherwise. The first client to see it fall, or the id
  change, begins a new **era**, and an entry from another era is *restored*.

The protocol needed one condition: a copy that starts does not join under a restored entry. Copies that
have stayed up know what they always knew, so a lease or a claim of theirs confirms it, and a fleet that
only lost etcd needs nobody. Otherwise the operator runs `emberfs confirm-map`. That could have been
automatic once every node has put back what it knows, but the map does not list the nodes that joined
since the backup, and those may be the ones that hold the copies.

Each node also keeps the list of nodes on its disk, with an edition for each entry. So a `drain` or a
`forget` is put back like a move, and a node that knows of it never opens the door meanwhile.

With that one condition taken out, each of the three new scenarios fails, and so do 19 of 150 seeds of a
random test that spares no disk. Its first version failed none: the copy that was to hear nothing was
only cut off from its peers, and learned of the moves from the map.

The simulator now restores any backup after any losses, and at once found an older fault. An entry that is
put back can pair an epoch with the wrong primary, and a route never changed its mind within an epoch, so
one node got `EIO` from a healthy volume. A primary's own word now outranks what a route has heard.

## What is left

- etcd brought back from **a copy of its disks** leaves no trace, and neither would a surplus that has
  grown back before any node looks, which takes about as many idle entries as the snapshot has revisions.
  Then only the rosters stand guard, as above. If two former copies' disks are as old, everything that is
  up is just as it would be after a power cut, and no design could tell. The runbook says not to.
- The model does not cover rosters. The random test and the simulator do.
