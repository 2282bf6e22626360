# RC1c. A salvage opened a dead table thousands of times

## How it showed

On Linux 6.18 case RC1b always failed. XFS logged each of 3,900 attempts to open one table, and the node's start stalled for 30 s.

## Cause

Every iterator opens each table of level 0, so one that cannot be opened fails every seek. `first_after_gap` still looked for the end of the damage, with 16 binary searches of 192 seeks, and then in strides.

## Fix

If a seek beyond every key fails with the same error, nothing after the gap can be read, and the search ends there.

## Test

`a_table_that_cannot_be_opened_is_tried_only_a_few_times` counts the seeks. Case RC1b has not been run on 6.18 since.
