# `give-up` succeeded on a node that was itself cut off

Suspected by the independent test of the operator's tools at a3776512.

## How it showed

On an isolated node, `give-up` accepted a healthy node as dead. `node forget --abandon-copies` makes the same check.

## Cause

The probe took silence for death, even if it had reached nobody.

## Fix

It also asks the other nodes about themselves, and fails unless one answers.

## Cost

A node cannot be given up while only one other runs, which could not recover a volume anyway.

## Test

`a_node_that_is_cut_off_gives_up_nobody` in `fleet`.
