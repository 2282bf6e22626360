# O4. One write to etcd erases every copy of a volume

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

An entry with `copies: []` made all three nodes erase the volume at once (O4a). A revoked certificate could write it, through a
nested transaction (O4b). Restoring etcd did not help, because the nodes wrote the removal back.

## Cause

`volume remove` spoke to the copies only through the map, so a copy could not tell the operator from any other writer to etcd.

## Fix

At protocol version 2, a removal is an order that travels over the nodes' own connections (`Control::Remove`). `volume remove`
first commits the closing of the volume's top directory and the stage `Removing` in the parent's stream, and then sends the order to
every node. A copy that has the order makes it durable, passes it to the other copies, and writes it to the map. The parent's primary
repeats the order until every node has confirmed it.

A removal that only the map shows is logged and reported by `status`. The copies elect a primary, whose claim corrects the entry,
and the other nodes take the volume back. A node with an empty disk no longer takes a removal from the map and passes it on.

Other forged entries were considered:

- **Another path.** The copies remember the path that they first learned, and correct the entry.
- **Other copies.** With one copy named, the other two erased themselves at its word. With strangers named, the volume stopped for good. An entry that
  does not name three nodes is now never believed. A copy that has been up and hears another member believes no other change either, from the map or from a node
  that is no member, since a true change would come from the members. The next primary corrects the entry.
- **A known volume that is new again**, on other nodes. A running node refuses to found a volume that it knows to be held by others.
- **A new volume over a directory that holds mail.** It was founded empty, and gave `ENOENT` for that mail. A volume's top is now closed
  until it is started, which `volume create` or the parent's primary does. The forged volume gives `EIO`, `status` names it, and
  `volume remove` uncovers the mail. That rule at first kept a volume closed after `accept-loss` had restarted it empty. The node that takes that
  command now starts it (`a_volume_that_restarts_empty_after_an_accepted_loss_can_be_used`).

A deleted key erases nothing. A node that holds the volume puts the entry back when it next lists the map, or needs that entry.

Those rules cannot tell every forgery from the truth. To copies that have just started, false copies look like a move that an old disk has forgotten. A false way cannot be checked
without making a volume depend on its parent's primary. So `init` now draws a key, `seal.key`, and every entry in etcd carries a SipHash-2-4 code of 128 bits under it. An entry with a wrong
seal, or under another volume's key, counts as deleted. The cluster's id is derived from the key, so a node with the wrong key does not start.

## Test

`scenarios::removal` in the replication tests has the forged entries and the orders. In `fleet`:
`a_removal_that_is_written_only_to_the_map_is_corrected_and_erases_nothing` and
`a_volume_that_is_written_only_to_the_map_does_not_pass_for_the_directory_that_it_covers`. The review's cases O4a and O4b pass.
The case O4 forges a way, other copies with the nodes up and down, and a removal beside a lost disk. It fails without the seal.

## Cost

A forged removal still fails calls for about three seconds. `volume remove` contacts every node, and waits up to 5 s for one that is
frozen. `--destroy-files` is refused while two of the copies are on nodes that are down and not forgotten. A cluster that is still at
version 1 obeys the map as before, since the commands of 0.2 send no order. The additions are in version 2.

Each node has one more secret file, and a command that uses the map must be able to read it. A volume whose entry was forged while its nodes were down waits for `emberfs confirm-map`.

**What remains.** A writer to etcd can always stop takeovers and starts, if only by filling it, and can put back an old entry, which is like a restore that leaves no trace.
A cluster that 0.2 founded has no key, and a thief of a node's files has it. Signing with each node's own certificate would shut the thief out, but would void every entry that a revoked or
expired certificate had written. Against those two, the following remains. A forged membership of three nodes is still believed by a copy that has just started, hears no other member, or is in the middle of a change of copies.
That stops the volume until the entry is written again by hand (`known_bug_copies_that_are_forged_while_the_nodes_are_down_stop_the_volume`). By reading, a writer who
can also choose the moment could do worse: two nodes that start while the entry says that the volume is new would found it empty, and further entries could
have the true copies follow them. Closing that needs an identity for each stream. A new entry can also name false directories above it, and nodes then
follow that path into the wrong directory until the entry is removed, unless they already know a volume below it
(`known_bug_a_forged_entry_redirects_a_directory_that_has_no_volume_below_it`).

## Attack

A second review broke the first fix in three ways, on real nodes.

1. An epoch of 2^64 - 2 was believed, and the election after the next had no epoch left. An entry is now refused as damaged if its epoch exceeds a limit that grows with the
   clock (`an_entry_that_would_use_up_the_epochs_is_refused`). Like any damaged entry, it stops takeovers until it is written again.
2. Three entries that each replaced one copy stopped the volume with every node up, since only the loss of a majority was disputed. Any change now is
   (`copies_that_are_forged_one_at_a_time_within_an_epoch_are_corrected`).
3. After a removal that was forged while the nodes were down, and a lost disk, `status --cluster` said that all mail could be read. It now says that some cannot.
   The outage stays until the entry is put back, because the empty node takes no copy from a removed entry.

Forged removals with all nodes down, swapped paths, and nodes forged as forgotten lost nothing.

A third review read these repairs, and ran replication's scenarios and random tests at version 2, which they do not use by default. Of 143, only the two that remove a volume
through the map alone failed, which version 2 refuses on purpose.

A review started a real node of a sealed cluster without `seal_key`, without `cluster_id`, and without both. It refused to start each time. Without both and with an empty disk it started, but it served nothing, and
`volume create` on it was refused. The other nodes were not disturbed. Each case ran once.

## Attempts at what remains

Both attempts made their expected failure pass, and neither was kept.

**False copies, while the nodes are down.** We let a copy that has just started dispute a new membership for 10 s, as one that has been up does. The founders then elected a primary, and corrected the entry. But two of replication's other 194 tests failed, and in
`a_fork_that_has_been_reported_is_not_forgotten_after_many_epochs` a committed record was changed. There the volume has truly moved, and its former copies start from old disks. They disputed the true entry, and served the old history.

That is not a fault of the prototype alone. If the named copies are silent, the founders' disks and the map are the same in both cases. Believing the entry stops a volume whose entry is forged, and doubting it loses the writes of a volume that has moved.
Only a secret that the forger lacks can tell the two apart.

**A false way.** We sent each lookup of a directory above a volume to that directory's own primary, instead of answering it from the map. The forged entry then redirected nothing. But `a_lookup_that_came_before_the_map_is_answered_by_the_map` failed, and rightly:
every path to a volume then needs the primary of each volume above it, so an outage of the root volume stops all mail. Asking that primary only once would still keep a node that starts during such an outage from reaching any volume.
Believing the map only until the primary can be asked would narrow the bug, and has not been tried.

**Who can forge.** A thief with a node's files is that node until it is revoked, and can take part in its volumes' elections, so no check of the map can stop such a thief. Afterwards only etcd can refuse the writes, since the seal's key cannot be changed.
A cluster that 0.2 founded cannot have seals until it is finalized, because its nodes of 0.2 write entries without them. Giving it a key after that, and changing the key after a theft, are both possible. They need a new secret on every server, and have not been built.
