# V1. After `accept-loss`, listings and restores left out the volumes inside

Found by a review of the operator's tools.

## How it showed

The root volume lost its disks, and the loss was accepted. The volumes below it were sound and could be reached by path, but no listing led to them. `backup restore /` left them out as removed, and succeeded.
So it did in a new cluster whose schedule had backed up its empty root before the restore.

## Cause

The loss took the directories that lead to those volumes, and nothing made them again. A restore takes a later backup without the mount point as proof that a volume was removed, and it accepted another cluster's backup as such proof.

## Fix

The primary of a volume that has had an accepted loss makes the missing directories again, with the numbers, owners and modes that the map has for them (`mend_way` in `engine/src/primary/junctions.rs`).
If a file of the earlier history has one of the names, the map would hide it, so it is renamed to `EMBERFS-DISPLACED-` and its inode number. A directory that exists under an earlier name is moved.
Ten seconds after the last of that, a record says that the loss has been mended. Until then a successor goes on with the work, and from then on the map alone changes no directory.

A restore takes a missing mount point as proof of a removal only in a backup of the same cluster. Another cluster's later backup replaces the volume only if it has files at that path.

If the loss reaches back before a `volume remove`, that volume's closed directory returns. The map alone may not open it, because a forged removal would then uncover a live volume.
[A later repair](#repair-the-directory-of-a-removed-volume) opens it.

## Test

The cases V1a to V1e, which are the reviews' scripts, and `an_entry_that_covers_no_directory_pins_nothing` in the engine. `a_lost_way_to_a_volume…` and `renames_on_the_way_to_a_volume…` are in the `fs` crate.
The script for a takeover during the mending needs 300 volumes and a race, so it was rerun, and is not among the tests.

## Cost

The directories are made again only at protocol version 2. That version gains a metadata entry.

## Attack

A second review attacked the first form of this fix on six real nodes, and broke it in five ways. Each repeated, and passed with its trigger left out.

1. **Another cluster's backup.** A new cluster kept a former volume's mail in a plain directory, and backed it up to the same repository. A restore of one mailbox then gave the lost cluster's older mail, and succeeded. The fix caused this.
2. **A loss that reaches back before a rename.** `mend` left the directory under its earlier name. So it had two names, the map hid a surviving directory for good, and a restore of the path left the volume out and succeeded.
   If the loss reached back before a volume's removal, that volume's closed directory returned and gave `EIO`. `status` reported it under the path of the volume's successor.
3. **A takeover during the mending.** With 300 volumes, the primary was killed as soon as it answered. Its successor was not allowed to displace a file, and recorded the way as mended. The directory gave `ESTALE`, and `status` said healthy.
4. **An entry from a restored map.** A volume that had ever had a loss made the removed directories of that entry again.
5. **Owners and modes.** A top directory that restarted empty kept showing the map's owner and mode, but was backed up and restored as root's with mode 755.

These held: a loss that reached back before `mkdir`, with older files and directories in the way; 300 volumes without a takeover; a takeover after the mending; and two total losses in a row of two nested volumes.
A daemon that was killed within 0.3 s of `accept-loss` forgot the consent, and the volume asked for it again. A loss at protocol version 1 was not tried.

All five are mended as described above, except that a removed volume's directory still returns. An entry is now adopted only if it covers a closed directory. The review's scripts pass.

A third review attacked the repairs on six real nodes, and found three bugs, which are mended now. Each showed in at least two runs, and not with its trigger left out.

1. **An entry that arrives after the mending has ended is never mended.** The root volume's disks were emptied, and etcd was restored from a snapshot older than `/mail/a`. That volume's nodes were started 13 s after `accept-loss`.
   Its files could be read by name, but `ls /mail` gave `ESTALE`, no listing led to them, and `status` was healthy. The first form of the fix mended this, so it is a regression.
2. **The mending believes a restored map.** The map had the entry of a removed volume whose nodes were down. The mending moved `/archive` back to `/mail`, changed its mode from 700 to 755, displaced the true `/mail`,
   and closed the removed volume's directory again. All of the changes that it undid had survived the loss. The first form of the fix did only the last of these. Nothing changed if those nodes were started before `accept-loss`.
   This is mended, since [every node now remembers a removal](restored-map-keeps-old-names.md#repair-every-node-remembers-a-removal) (the case V1h).
3. **A loss that release 0.2 accepted is not mended by `finalize`.** That release does not record the end of the log that it kept, which is how `accepted_losses` knows a loss. `/mail` kept giving `ESTALE`, and `status` was healthy.

These held, in one run each. A loss that this release accepted at protocol version 1 was mended at `finalize`. A cluster of 0.2 with 151 volumes was finalized just after a restart, and listed the same numbers, owners and modes afterwards.
Its root volume's log grew by 152 records for the 150 volumes inside it. A directory above 15 of them could be renamed once they had been removed.

## Repair: a volume that returns late, and a loss that 0.2 accepted

The first and the third of those bugs came from trusting the map for ten seconds after a known loss, and never again. The primary could not tell a late entry from a false one.

It now asks the volume itself. If a volume that has ever had an unclean election covers no directory for an entry, its node calls that entry's volume once a second. A removed volume has no primary, and a forged one is closed.
So an answer that its top is open shows that the way was lost, and the primary makes it again (`ask_unlisted` in the daemon's `coordinator/volumes.rs`). Release 0.2 recorded unclean elections too, so this also mends its losses after `finalize`.

By then the directories may be on the way to volumes that were made after the loss. A late mending therefore moves and changes nothing that is pinned. If it would have to, the volume
[gets another name](#repair-two-histories-claim-one-name).

**Test.** The case V1g, which was an expected failure, and `a_late_mending_leaves_the_way_to_another_volume_alone` in the `fs` crate. The tests have no build of 0.2, so its loss was checked by hand, with the steps of the case V1a and an upgrade.

**Cost.** `status` has a new field, `unlisted`. A directory that was made at such a volume's path after the loss is renamed to `EMBERFS-DISPLACED-` and its inode number, where the map used to hide it.

## Repair: the directory of a removed volume

That directory gave `EIO` until the operator removed the volume again (V1f). Every node now [keeps the order](restored-map-keeps-old-names.md#repair-every-node-remembers-a-removal) on its disk, which is proof that the map cannot forge.
So if a volume that has had an unclean election records a live mount point for a removed entry, its primary's node asks the others to repeat the order. Once it has that, it opens the directory, and the removal ends as any other does.
If a later volume has the same path, the directory is empty and is named `EMBERFS-DISPLACED-volume-` and the removed volume's number.

If no node that had the order is left, nothing can tell the removal from a forged one. The directory then gives `EIO`, and `status` reports it, as before.

**Test.** The case V1f, which was an expected failure, and `the_directory_of_a_removed_volume_is_opened_again…` in the `fs` crate.

**Cost.** Version 2 has one more message.

## A later attack

A fourth review accepted a loss that reached back before five removals, one of them nested and one with a successor at its path. In three runs, two of them with a daemon killed just afterwards, every directory opened, the live volumes kept their files, and four nodes listed the same.
Twenty volumes that returned late were all listed on six nodes, with the right owner and mode above them, and a directory made meanwhile was displaced with its file (two runs, one with the root's primary killed). Nothing was found. A loss that 0.2 accepted was not tried.

## Repair: two histories claim one name

A volume returned after a new `/mail` had been made, with another volume in it. Its own nodes took the lost directory for `/mail`, which gave `ESTALE`, and the others took the new one (V1i).
The cause was that the order of hearing decided: the first claim for a directory, and the last for a mount point. By that second rule, a returning volume also hid a new one at the very same path.

The greater volume number now keeps a name, since numbers are skipped after a loss. The other directory appears as `EMBERFS-DISPLACED-` and its number. Every node and command derives that from the map
(`resolve_paths`), so no entry changes, and the mending that existed makes the displaced way.

- *The number alone* would let a forged entry redirect a known directory, which `a_forged_entry_does_not_redirect…` forbids. So a disputed name of a plain directory is looked up at its primary.
  The volumes below it then depend on that primary, and `status` is degraded until the displaced volume is removed.
- *Rewriting the entry's path* was not built. Copies put back the path that they remember, as a defence against forgery.
- *Displacing for good* would outlast the removal of a forged entry. Instead, `volume remove` refuses the last volume that keeps another displaced.

**Test.** The case V1i, `a_directory_of_a_lost_history…` and `of_two_volumes_that_claim_a_name…`.

**What remains.** If the lost history had a restore of its own, its random skip can have given the returning volume the greater number. At one mount point, the new volume is then the one displaced, on every node.
A plain directory keeps its name, and `status` reports the returning volume as unlisted.
