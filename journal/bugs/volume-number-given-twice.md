# A volume's number was given again after the root volume and the map had both gone back

Found by reading, while the nodes were being made to repeat the orders to remove volumes.

## How it showed

The root volume lost its disks, and etcd was restored from a snapshot that lacked a volume whose nodes were down. The next `volume create` gave a new volume that volume's number. The old one's nodes then held other data
under the same number. Had the old one been removed, a repeated order could have erased the new one.

## Cause

The root volume counts the numbers, and the map lists those in use. Each makes up for the other, but not if both go back.

## Fix

After an accepted loss, the root volume's primary skips 8,192 numbers beyond the greatest that it or the map knows (`skip_lost_numbers`), as it does for inode numbers. That needs version 2, and covers as many volumes made since the snapshot.

## Test

The case V1j.

## Cost

Each such loss uses up that many of about a million numbers, and as many again for each takeover in the next ten seconds.

## Attack

A review had a number given twice in three ways: by a second loss from the same snapshot, which skipped to the same number; by older images of the root volume's disks, which need no accepted loss; and in a cluster that 0.2 had founded,
whose emptied nodes start at version 1. A node that had been down then repeated its order to remove the old volume, and all three copies of the new one were erased.

## Repair: skip a random distance after a restore

The first `volume create` after a restore of etcd now skips between a 64th and a 16th of the remaining numbers, at random, unless every node has checked in since. A node that has checked in has put its volumes and removals back in the map.
A key in etcd notes that the skip is done. That works at either version. A node also no longer repeats an order to a volume whose path differs from the removed one's.

The cases V2j and V2k fail without the skip, and `an_order_is_not_repeated_to_a_volume_at_another_path` tests the second rule. Each such restore uses up about 4% of the remaining numbers.

**What remained.** An order still named a volume only by its number and path. If both histories made k volumes, they share a number with a chance of about k in 25,000. Nothing is skipped if the restore goes unnoticed, or if etcd was started empty.
The new volume was then erased if it also has the removed one's path, or if the node with the order never knew that path.

## Repair: an order names a nonce

At version 2, `volume create` draws a random 64-bit nonce for the volume's entry. A copy keeps the nonce that it first learned in its journal, whatever the map says later. The order carries the nonce, and each node keeps it with the order.

- A node repeats an order only with its nonce, and no order that has a nonce erases a copy that has another or none (`holds_another`).
- A kept order replaces an entry of the map only if their nonces are equal.
- A removal in a node's cache of the map names only a number, so it now hides the volume and erases nothing.
- A parent's primary does not send an unfinished order again while the map shows a volume with that number in use.

Version 1 has frozen the entry's fields, and the journal's encoding has no room for another. So the nonce is stored as a last item of the entry's `way`, with a mode that no directory has. Only `StoredPlacement` sees that form.

The case V2l fails without this repair, and `an_order_holds_only_for_the_volume_with_its_nonce` tests the second rule.

**Cost.** Version 2 has one more message, and a field more in the order and in `removed.jsonl`. Each node keeps every volume's nonce in memory. A volume that was made at version 1 has no nonce, so its order is never repeated.
Its copies on forgotten nodes that return stay stopped, and `status` reports them. If an accepted loss closes its directory again, and the parent's primary has restarted since the order, the operator must repeat `volume remove`.

**What remains.** Two volumes that were both made at version 1 are told apart only by number and path. A node with the old order then marks the new one as removed in the map. At version 2 that only stops it, but a node that is still at version 1 erases its copy.
A node that starts from its cache, without etcd, hides a later volume with a removed one's number until its next start. An order whose sender has heard no nonce from the map still names only a number, but only the command and the parent's primary send such orders.

## Attack on the repair

A third review reran the second one's script in four forms, and no volume was erased. After eight restores with a node down, no number repeated, and volumes with numbers up to 451,634 worked through the mount, the library and a backup, as did those up to 359,425 under 0.2.
**Commands that run at once each make their own skip**: 40 of them during a stall of one second used up nearly all the numbers for good, and 10 to 16 failed, in three runs of three; without a stall, a restore used 11% to 25% when 16 to 100 ran at once.

## Repair: let concurrent skips overlap

A command now asks the root volume for its next number, and names the end of its skip from there. Commands that run at once then skip the same numbers, and later ones take a share of what is really left. The case V2o fails without that.

## Attack on the nonce and on the overlapping skips

An independent review ran 100 commands at once after a restore. They used 4% of the numbers with no fault, and 6% with a stall of one second. With repeated stalls they used 17% if the replicas stalled, and 24% if etcd did.
Nonces were unchanged after moves, a rebuilt disk, a restore of etcd and an empty etcd, and each of those volumes could then be removed.

**A volume that is removed while a restored map lacks it gets an order without a nonce, even if it was made at version 2.** Such an order is not repeated, and matches no entry that has a nonce.
So when the volume's forgotten nodes return they keep their copies, and `status` says that mail is unavailable although all of it is served.
If etcd is then restored again, from a snapshot that has the volume, **the volume comes back and hides the confirmed files in the plain directory at its path**, and `status` says that all is well. That showed in two runs of two, and not if the map had the volume when it was removed.
The code before the nonce would have applied such an order to any entry with that number.
The volume [no longer comes back](order-without-a-nonce.md).
