# Other commands that succeeded without evidence, or stopped halfway

Found by reading every command for the mistake of [CM1](cm1-ok-to-stop-without-the-map.md) and [ST10](st10-drain-ends-early.md).

## How it showed

| command | fault |
| --- | --- |
| `volume create`, `remove`, `set-top` | With a full etcd they changed the volumes, and then could not write the map. A creation left a directory that gave `EIO`. |
| `node drain`, `node forget`, `give-up --site`, `enroll` | They reported success if the map had kept a later entry of the node instead. |
| `node drain` | It missed a copy that reached the node after its listing. |
| `fsck --all` | On a node that did without its copies, it passed over them. |
| `status --cluster` | An empty map was healthy. |
| `enroll` | It accepted the address of a running node. It wrote the map before it checked the authority's key. |

## Cause

Each took an empty answer for a good one, or made a change before its last check.

## Fix

Commands that need to write the map first look for its alarm. A node's entry is read back. A drain lists the volumes again until none is left. The rest are refused.
A new server may still take the address of one that is down, since the old node can be drained only once it has a successor.

## Cost

One or two more reads of etcd for each command.

## Test

Case CM5 covers the full etcd and the address, and a unit test in the command's `cluster.rs` the later entry. The drain's second listing, `fsck --all`, the empty map and the order of `enroll`'s checks have no test.
