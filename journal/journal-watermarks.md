# Noticing that a journal has gone back (U5, S9r)

> - **Problem.** Two disks that were rolled back together lost confirmed mail, and `status` said healthy.
> - **Options.** Compare the watermark's revision, or store a position in it; check before the start, or after it.
> - **Decision.** The watermark carries the positions of the node's last few journals. A journal that starts behind loses its marks.

## The problem

We had [argued](known-losses-of-0.3.md) that such disks cannot be told from two that never had the writes. That assumes no evidence outside them, and etcd often had some.
After an orderly stop and a rollback, two nodes' [watermarks](watermarks.md) were at revisions 9 and 15 on their disks, and at 23 and 24 in etcd. The code looked only for the opposite.

## What is stored

| option | why not |
| --- | --- |
| Compare the revisions that we had | etcd is written before the disk, so a power cut between the two looks the same. And it says nothing of a journal in `log_dir`. |
| One address, continued through every rewrite of the journal | An empty disk would lower it, and a first disk that is put back could not be judged. |
| One journal's id and address, with any other id counting as behind | Two nodes that had started on empty disks would refuse their true disks, which R17 waits for. |
| **The ids and addresses of the last four journals** | An unknown id proves nothing, so every alarm is true. |

A change of `journal_mb` makes a new journal, and an image from just before it ends exactly at the old one's watermark. So a journal that was copied whole into its successor is stored with the greatest address.
A salvaged one is not, since its disk may work again. Nor is one that has raised the alarm, so that the right disk can still be put back.

The id is a keyed hash of the journal's salt. Our first draft used its checksum, which is linear and would have given the salt away. The value is sealed, or a thief of etcd's credentials could take every mark.
Nothing is stored before version 5. Release 0.5 would leave the value stale if etcd were down while it ran.

## When it is checked

A daemon must serve its mount while etcd is down, so it cannot wait for the check. But no copy takes part in anything before it has read the map (R13), so the check comes first in the first listing.
If it fails, the daemon starts again, and drops the marks as it does for a journal that was left behind. Dropping them in the running engines would have needed a new input, and a wait for their flush.

An unchecked daemon may append a little, and one lost message is only a page or two. So the place at which the journal ended is kept in a file from run to run, until it has passed.
A daemon with a restart proof skips all this, so a reload costs nothing more.

## How often

We had planned for every 10 s, which is 120 writes a second from 1,200 nodes. But the guide has etcd keep 24 hours of history, which would be ten million revisions, and its default quota is 2 GB.
So the interval grows with the cluster, to ten writes a second in all, or 864,000 revisions. It is 10 s up to 100 nodes, and 2 minutes for 1,200. That was calculated, and not measured. An idle node writes every five minutes, as before.

## What it does not cover

- The writes since the last watermark, after a kill. ext4 notices none of this.
- A rollback of etcd too, and two replaced disks that are put back after their successors have confirmed writes.
- Little of S9r. We expected it to go with U5. But in our case the record had been digested long before the next watermark, and release 0.5 lost nothing either. So the dangerous time is mostly inside the interval.
  The check helps only where digestion lags. Otherwise it costs an `accept-loss` that loses nothing, since a node cannot know what the missing entries were.

## Tests

Cases U5d to U5h lost the message on release 0.5, with a healthy `status`. S9s is the torn journal. Their controls look for false alarms.

An independent test looked for those too. It took four nodes through 33 random kills, stops, crashes, reloads, resizes, moves of the journal and starts without etcd, under deliveries. There was no alarm, and none of 10,896 files was lost.
Nor was there one in 62 power cuts with torn writes, during 400,000 calls. It did not try a full `data_dir`, or damage on two nodes.
