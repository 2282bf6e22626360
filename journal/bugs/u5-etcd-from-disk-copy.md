# U5. etcd and two nodes that go back together fork a volume

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

A volume had moved from nodes 1 to 3 to nodes 4 to 6, while node 3 was dead. After a power cut, etcd and nodes 1 and 2 came back from older images. They served the old state, and confirmed
new mail. When nodes 4 to 6 started, that mail vanished, and `status` said healthy.

## Cause

A copy of etcd's disks shows no restore, and all three former copies agreed with it. Nodes 4 to 6 knew better, but nobody waited for them, and they corrected only a map that showed a restore.

## Fix

- A node that remembers other copies in a later epoch than the map's puts its entry back, whether or not the map shows a restore.
- A recovery in which fewer than two copies have stayed up waits while three other nodes of the group have not said that they have done so. If at most two are silent, one node of
  any three that the volume may have moved to has spoken. The claim is a compare-and-swap, so it fails on an entry that has just been corrected.

## What cannot be fixed

We checked the argument about two disks that go back. Let the third copy be behind, as it may be at any commit. If the other two return to images from before that commit, the three disks and the
map are exactly as they would be after a power cut at the time of the images. Any rule that waits here waits after every power cut. Only a fourth party to every fsync could tell the two apart.
The argument holds, and `known_bug_two_disks_that_go_back…` shows it. It did not cover U5, where such parties existed and were only down.

These still fork a volume if etcd and two disks go back, since the nodes that take part see nothing but a power cut:

- The volume has moved to nodes outside its group, or to nodes that the old map does not list.
- Only one or two nodes know the truth, and are down. Waiting for them would stop every recovery beside any dead node.
- The operator has given up the nodes that knew.

Such a fork's writes are [kept and reported](u5b-fork-erased-silently.md).

## Test

The case U5, which was an expected failure, and `copies_that_have_all_restarted_wait_while_three_other_nodes_could_hold_the_volume`.

## Cost

In a group of six or more, a recovery from a power cut waits until at most two of the nodes without a copy are still down, or until `emberfs give-up`. A takeover never waits for this.
Version 2 has two more messages, and version 1 keeps the bug.

## Attack

A second review cut the power to six real nodes, and left some of those without a copy dead. With one or two dead, the volume was back in 3.1 s. With three it waited, `status` named them, and `give-up` of one ended the wait at once.
The three copies could then restart in turn. The erasure of a fork had no test, and the README did not mention it. It has since been mended.
