# A check of slow disks

An independent review read [packs](../packs.md) and [slow disks](../slow-disks.md), and then tried them on three or four real nodes. Every file was compared with a model,
with each copy as the primary in turn, and `fsck` was run. The disks were directories on tmpfs. The machine's load was near 100, and a plain fsync's p99 was 50 ms, so only long stalls could show.

No data was lost, no read gave wrong bytes, and no fsync failed.

## What was found

| trigger | effect | control | now |
| --- | --- | --- | --- |
| A seed brings a pack again that a running `disk clean` has listed as unknown. | The new copy's live pack was deleted. A unit test shows it; real nodes did not hit it. | | Each pack is looked up again just before its removal. |
| `disk drain` of a dead disk, after a reload | It succeeded at once and fetched nothing, since the daemon had never read that label. The copy stayed bare. | Without the reload it refilled in 2.5 s. | It refills the missing disks, as `replace` does. |
| The disk dies during its drain. | The command waited for ever. | Run again, it took 1.9 s. | The daemon refills a draining disk that does not work. |
| `disk drain` of a full disk, and so of a read-only one | "cannot label", since the label said that the disk was draining | A disk with room drained. | That is recorded in `data_dir`, and a label is written only once. `status` reports a read-only disk. |
| The other disks have room only in their last twentieth. | By reading: the drain began, and could never end. | | It is refused. |
| All packs are removed from a working disk. | The node repaired each pack that a read missed, and said "healthy" in between. The disk is listed only every ten minutes. Seen on a primary and on a replica. | | A missed pack has the disk listed at once. |
| `cold_dirs` is left out of the configuration. | The doctor passed it, and the reload made the copies bare. | With the line back, the node was healthy. | The doctor fails, which refuses the reload. |
| `disk add /srv/cold/*`, where `/srv` is a file system and one disk is not mounted | By reading: old mail would have filled `/srv`. | | Only a mount point is taken without `--force`. |
| 250 readers of old mail, while the primary's slow disk hangs | About a quarter of 500 reads gave `EIO`, in both runs. | With no hang, none failed. | That was S11. [Reads now wait](../rebuilds.md#reads-that-queue). |

## What held

These are single runs.

| tried | outcome |
| --- | --- |
| 800 overwrites, appends, truncations, hole punches, links, renames and removals of aged files; `undelete` after a drain; long links and attributes | Right |
| The same changes while all six slow disks were hung, and then dead | The slowest fsync took 85 ms. Reads of old mail gave `EIO` after 4.3 s. `fsck` and `ok-to-stop` failed, as they should. |
| `kill -9` of one or all daemons during `disk age`, ten times | Right, and no unknown pack was left. |
| During a seed: a reload or a kill of the new node or of the primary, a hung disk on the one and a dead disk on the other | Each drain ended within 7 s. |
| The primary's disk hangs or dies every few seconds, for 40 s | The slowest fsync took 68 ms, and the slowest read 2.3 s. One wrong file was our model's mistake about a hard link: it appeared without slow disks too. |
| Two directories swapped; another node's disk; packs truncated, overwritten or exchanged | Reads were right, and `fsck` named the damage. |
| `disk clean` in a loop, while the main disk was lost twice and then put back to an old state | Right |
| Backup and restore with the primary's disk, or both replicas' disks, hung or dead | A sound copy made the backup, and every file was restored. |
| Before `finalize` | `disk age` is refused. The doctor of 0.3 refuses `cold_dirs`, so that line must go before a rollback, as the runbook says. No daemon of 0.3 was started. |

## Left as it is

- A replica whose primary is bare too says that all mail can be read. Only the primary knows better. (That was S12. It now tells its replicas four times a second.)
- A seed that moves to another disk leaves its unfinished pack behind, for `disk clean`.
- A node that starts empty took 3 MB less from its seeded packs than they held. We think that its import begins before it knows that it takes packs. Once all had aged, the three copies counted the same live bytes.
- By reading: a daemon that falls back on its previous settings forgets the disks that were added since the last reload. That was J9, and ec6424c6 has fixed it as O20.

Nothing here ran on a disk that hangs in the kernel, or lost power.
