# DK4. Four new journals hid a rollback

Found by an independent check of the disks at 54397479.

## How it showed

After four changes of `journal_mb`, two disks went back to images from before them. A confirmed message was gone, with no alarm.

## Cause

The watermark named four journals, and any other passed.

## Fix

It names 64, and once it is full an unknown journal with marks is behind.

## Test

Case DK4, and `no_number_of_later_journals_lets_an_image_pass`.

## Cost

The watermark grows by about 60 bytes for each journal that its node has had.
