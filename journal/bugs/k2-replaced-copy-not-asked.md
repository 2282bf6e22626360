# K2. A replaced replica was not asked for what the others had lost

Found in development, and listed among the known issues of 0.2.

## How it showed

A replica was replaced while it was down, and had the last sound version of a block. After it returned, reads of that block still gave `EIO` until an operator moved the volume back to it.

## Cause

Only members were asked for patches, since a patch needs both copies at one position.

## Fix

A former member asks the primary every two seconds whether it may erase its copy. A primary with unrepairable damage now has it follow as a learner (`membership/consult.rs`). It keeps its sound version as it imports
([S8](s8-import-drops-last-version.md) has the limits), and is asked like a replica. It is dropped once it has helped or refused, or if a handover or replacement begins. No message is new.

## Test

`a_replica_that_was_replaced_while_it_was_down_is_asked_for_a_lost_block`, which was an expected failure, and `a_former_member_that_is_asked_for_a_block_counts_for_nothing_and_holds_nothing_up`.

## Cost

While a volume has blocks that are lost everywhere, a former member catches up about once a minute. A node that has been asked cannot become a member again in the same epoch.

At first, a node whose disk was slow or short of space was not asked. It now is, and its disk never slows the volume's writers (`a_former_member_that_is_short_of_space…`, which was an expected failure).
Its import may then use up the rest of its space. A node whose disk is completely full cannot import, and is asked only once space has been freed (`known_bug_a_former_member_whose_disk_is_full…`).
A review damaged ten blocks on all three real members, and started a former member that was short of space. The files could be read after 4 s, and again after all members had lost power. No small write failed or took over 40 ms.
When the import did not fit, it filled that disk, and the blocks came 42 s after space had been freed. A slow disk was not tried.

## Attack

A second review ran the case on four real nodes. Two files that were damaged on every member could be read 5 s after the former member started, and `fsck` then passed.
1,500 random storms with moves, and with a block damaged on every copy, lost no record and stopped no volume. Nothing was found.

## A failed attempt at the full disk

We let the primary consult a node whose disk is completely full. Such a node imports only removals, and forfeits its old state to do so. In the expected failure its copy therefore became unreadable, and the block stayed damaged.
That is worse than waiting, since the copy has the last sound version. A fix needs a patch from an older position, with proof that the block has not changed since, which is a new exchange between the copies.
