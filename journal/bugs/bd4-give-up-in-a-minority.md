# BD4. Two nodes that were cut off together gave up a healthy one

Found by the independent test of the fixes of deadlines and drains, at df4e40b6.

## How it showed

`give-up` and `node forget --abandon-copies` succeeded for a node that two others reached. So did `give-up --rack --without-catching-up` on a node that reached nobody.

## Cause

One answer from any node counted as proof that the asker was not cut off.

## Fix

The nodes that answer must outnumber those that do not, among both nodes' groups. A tie goes to the side with the root volume's quorum. For a rack or site, most of the nodes outside it must answer.
So only one side of a partition can give up. That side still cannot tell the other from dead nodes, since no message crosses.

## Cost

If most of a group is dead, some of its nodes must first be started again, if need be with empty disks.

## Test

Case BD4, and `a_node_that_is_cut_off_gives_up_no_rack` in `fleet`.
