# ST1r. A node that could keep no record made a copy beneath a missing disk

[The fix of ST1](st1-copy-under-the-mount-point.md) named this gap.

## How it showed

A node could not write `config.disks.json`, and was started before its disk was mounted. It made a new copy on the file system beneath.

## Cause

A record that could not be written cost only a warning, and a missing record passed for a first start.

## Fix

A supervisor that finds a new directory first writes its record, and refuses to start if it cannot. One whose directories are all its own starts as before.

## Cost

A read-only configuration must be made writable for the first start, and for a start with an empty disk unless its record is still right.

## What remains

A disk that is missing at the node's very first start under this release goes unnoticed, since no earlier release has left a record. An upgrade by reload writes one.

## Test

`a_node_that_can_keep_no_record_does_not_start_before_its_disk_is_mounted`.
