# DK1. An image that booted an earlier release wiped its watermark

Found by an independent check of the disks at 54397479.

## How it showed

Two servers went back to images from before an upgrade, were refused, and were upgraded again. A confirmed message was gone, with no alarm.

## Cause

The refused release still wrote its watermark's key, with an empty value.

## Fix

From version 6 the positions are also under a key that no earlier release writes, and a disk that has not recorded that version is behind it.

## Test

`an_image_that_boots_an_earlier_release_cannot_lower_the_watermark` in the map, and `a_disk_from_before_version_6_is_behind_however_an_old_release_has_lengthened_it`. The script that found it passed with the real release 0.5, which the tests no longer build.

## Cost

Each raise stores its value twice.
