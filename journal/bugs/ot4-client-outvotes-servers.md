# OT4, OT8. Commands took a client for a server

An independent check split four servers in halves, and gave up a live one from a client (OT4). `roll --cordon` stopped at the first client (OT8).

## Cause

The probe counted the asking node among those reached. The roll cordoned every node.

## Fix

Both leave clients out.

## Cost

None.

## Test

Cases OT4 and OT8.
