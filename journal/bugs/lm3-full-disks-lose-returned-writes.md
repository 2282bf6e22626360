# LM3. As the disks filled, writes that had returned were lost

## How it showed

An independent check filled three disks with mail from 16 processes under the library. Up to all of them got `EIO` from `fsync` and were fenced, where `ENOSPC` was due.

## Cause

The permit to log ends when space is low. A write that had been logged just before was then refused, although a leased write was exempt.

## Fix

No write that has returned is refused for lack of space, as none is for a quota. The wait for room that such writes had is deleted.

## Test

`a_logged_write_is_made_although_the_disks_have_filled_up_since_it_returned`, and case LM3.

## Cost

What the process logs hold when the permit ends comes out of the room that a low disk keeps, which is two journals and up to 1 GiB.
