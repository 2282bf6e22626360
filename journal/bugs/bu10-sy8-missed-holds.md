# BU10, SY8, SY3b. A command that destroys could miss a hold

Found by independent checks. A node without `[backup]` trusted the mark in the volume's trash alone, and took an error for "not held". The mark could be missing in four ways.

| the mark was missing because | now |
| --- | --- |
| `hold add` had a path from the top of the file system, and told no cluster (BU10) | It uses the machine's node. It fails if that is down, and warns if there is none. |
| a backup read the holds, and then released a mark that was newer (SY8) | The mark is read first, and `ReleaseHold` compares it. `hold remove` had the same race, and shares the code. |
| the volume had been promoted, and had no backup yet (SY3b) | The mark is no longer what allows a command. |
| the hold was added on a machine without a node | Likewise. |

`erase` and `volume remove` pass one guard, which needs a successful read of the repository. A node without `[backup]` asks the nodes of the volume and of the root volume, and refuses if one of them has it.
The mark can only add a refusal. The guard also covers a plain `volume remove` that has to do without its last backup.

Refusing for every volume that has ever had a backup was considered. `volume remove` takes no `--repo`, so a cluster that backs up only by hand could never have removed a volume.
In such a cluster the mark is still all there is, and a volume without a primary can be removed unasked. `hold add` warns of that.

`ReleaseHold` needs version 6. At version 5 a release is followed by a second read, and taken back if it was wrong. The nodes' summary has gained `has_repository`.

The tests are `a_hold_by_a_path_from_the_top_reaches_the_trash_at_once`, `a_node_that_cannot_read_the_holds_destroys_nothing`, `a_hold_that_is_added_just_before_a_release_keeps_its_mark` and `a_release_spares_a_mark_that_has_been_renewed_since_it_was_read`.

## Attack

An independent check found two gaps on a node without `[backup]`.

For a volume without a mark the guard took one survey, so it missed a repository whose node was 1.4 s late. Its own test could have failed that way on a busy machine. It now takes up to three.
A node that was paused for 3.6 s let `erase` destroy a held home before, and no longer does. No test keeps that, since it would have to judge time. An unreachable node now delays each check by about 4 s.

A held volume without a primary was still removed ([HA3](ha3-held-volume-without-a-primary.md)). An unmarked one whose repository's node stays silent still is, as the code reads.

| option | why not |
| --- | --- |
| Refuse if the mark cannot be read | `--destroy-files` exists to remove such volumes, in clusters without backups too. |
| Go by the root volume's mark | A cluster need not back up that volume, and a hold in another does not mark it. |
| Have each copy report its stored mark | That would do for a volume without a primary. It needs a new field in the nodes' summary, and was built later. |

## A refusal that looked needless

We deleted the refusal of `hold add` at version 4, since no node of this release runs there. The original case then lost its held mail again: the command can be newer than the nodes. The refusal is back, and case BU10b shows it.
