# ST7. Damage to a replica's index fenced that server's lock holders

The independent test of storage found this at 1156deb3.

## How it showed

One bit of a table was flipped. The daemon restarted to rebuild its index, and a local process lost its lock in a volume that another node led.

## Cause

The daemon stopped in good order, but returned before it had handed its sessions on.

## Fix

It hands them on first, as in a reload.

## Test

Case ST7, which was an expected failure.
