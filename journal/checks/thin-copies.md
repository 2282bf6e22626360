# An attack on thin copies

An independent check of [thin copies](../thin-copies.md), on a build in which they were switched on. **Nothing was lost, and no read was wrong, in 21 runs.**

A volume on five nodes had about 30 files, with large extended attributes and long symbolic links. One copy's node was killed, and a thin copy T took its seat. Old files were then overwritten, cut, extended and renamed.
After each step every file was compared with a model. At the end the owner returned, `fsck` ran, and the files were read with each full copy leading.

| what followed | result |
| --- | --- |
| Only A and T, then C and T, then A and C; also with slow disks | Right |
| A, C and T each emptied in turn; also with slow disks | Right |
| The owner returns empty as A dies; nodes are killed during its return, with both kinds of clock; all nodes are killed | Right |
| Different blocks rot on A and C | Every read was right. |
| The same block rots on both | That file gave `EIO` until the owner returned. |
| A backup and a restore, also with only A and T | Right |
| `erase --status` | It names the absent owner. |
| T is filled in on four nodes, and A or T is killed meanwhile | Right |
| `node drain` of A, the owner or T; `node forget`; `ok-to-stop` | Right |
| A and C are emptied, and `accept-loss` runs on T | **It says that the volume restarts from T, and not that only the owner has the old mail.** The volume stays down until the owner returns, and is then whole. |

Not attacked: sites, a restore of etcd, a real loss of power, Dovecot, and data large enough to be ageing meanwhile.

## With the feature off

The code was read for what it changes in a cluster that has no thin copy. No stored or sent byte differs. A learner now waits for the primary's no-op record, and a follower that learns a newer membership counts as caught up one
`Append` later. Of 60 simulator seeds, 59 gave the same counts before and after. In the other, a membership was sent later.
