# KN17. A full copy that was being made kept a seat from being lent

A review found that a dead node which was being drained got no thin copy, and that a thin copy which failed during a rebuild was not replaced. A second fault would have stopped the volume for hours.

## Cause

A volume makes one copy at a time, and the planner cancelled only its own rebuilds of another replica.

## Fix

Every full copy makes way for a loan, an operator's move too, once that loan can begin. The thin copy goes to another node, so that the full one can resume.

## Cost

The full copy waits for the loan. If its node is the only spare one, it goes on, and no seat is lent.

## Test

`a_seat_is_lent_during_any_full_copy_and_to_another_node`, and `placement/tests/faults.rs`.
