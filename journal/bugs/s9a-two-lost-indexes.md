# S9a. Two lost indexes needed `accept-loss`, although nothing was lost

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

The indexes of two nodes could not be rebuilt. Their journals were whole, and the third node had everything, but the volume waited for the operator.

## Cause

A copy that had lost its shared area could not say how far it had ever got, so nothing showed that the third copy was up to date (R17).

## Fix

The copy's mark in the journal now has the position of its checkpoint, in the field that already bounded the loss of damaged records. That and the journal's records give the copy's high-water mark, with or without the shared area.

The mark must never be too low. So a record that is durable only in the shared area, after an import or when the journal is full or slow, is acknowledged only once the mark has been flushed.

## Test

`two_lost_shared_areas_need_the_operator_only_if_the_third_copy_is_behind`, which also shows that the volume still waits if writes were lost. The review's case passes.

## Cost

One more small journal entry after an import. An acknowledgement that rests on a checkpoint comes one flush later. The encoding is unchanged.

## Attack

A second review ran the random storms with shared areas lost on any number of nodes and with jammed journals, and checked at each confirmation that at most one journal vouches for less than that record.
One of 1,500 failed. A copy that was being refilled did not note its checkpoints, and a record that every copy has flushed is committed even then. To lose it, all three copies would have had to lose it at once.
Such a copy now notes them (`a_copy_that_is_being_refilled_never_vouches…`).

In 4,000 storms after that, no journal vouched for less than a confirmed record. One storm dropped records that had never been confirmed, though a shared area held them: that area and the primary's were both lost.
By reading, if such an area came back later, it would hold records that the volume has since replaced. That takes a crash within one flush of a checkpoint on a full journal, and we did not try it.
