# O4. One write to etcd erases every copy of a volume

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

Three other forged entries were considered:

- **Another path.** The copies remember the path that they first learned, and correct the entry.
- **One copy instead of three.** The other two erased themselves at that copy's word. A primary now permits an erasure only if it has two replicas.
- **A new volume over a directory that holds mail.** It was founded empty, and gave `ENOENT` for that mail. A volume's top is now closed
  until it is started, which `volume create` or the parent's primary does. The forged volume gives `EIO`, `status` names it, and
  `volume remove` uncovers the mail.

A deleted key erases nothing. Takeovers wait until a node that holds the volume lists the map again, and puts the entry back.

## Test

`scenarios::removal` in the replication tests has seven cases. In `fleet`:
`a_removal_that_is_written_only_to_the_map_is_corrected_and_erases_nothing` and
`a_volume_that_is_written_only_to_the_map_does_not_pass_for_the_directory_that_it_covers`. The review's cases O4a and O4b pass.

## Cost

A forged removal still fails calls for about three seconds. `volume remove` contacts every node, and waits up to 5 s for one that is
frozen. `--destroy-files` is refused while two of the copies are on nodes that are down and not forgotten. A cluster that is still at
version 1 obeys the map as before, since the commands of 0.2 send no order. The additions are in version 2.

**What remains.** A writer to etcd can still stop a volume, by naming other nodes as its copies under a later membership. The old copies
are kept, but only another write to the map brings them back into use. The writer can also give a new entry false directories above it, and nodes then
follow that path into the wrong directory until the entry is removed. Neither erases anything.
