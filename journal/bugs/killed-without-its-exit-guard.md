# A process that had used every descriptor was killed at its exit

## How it showed

`a_program_can_take_every_number_below_its_limit` failed in half of its runs on four cores, with "killed in place of exiting with 0". The process had synced all that it wrote.

## Cause

The library gives up its own descriptors when a program needs their numbers, and among them are the channel's socket and the exit guard. Without the socket it closes the log as soon as the node sleeps, and remembers
that the log had an unconfirmed change. Only a question through the guard could settle that, and there was no guard. A node that polls does not sleep, so larger machines hid it.

## Fix

The exit opens another pseudo file of that shard, and asks through it. The node answers by the process, and keeps the errors that it owes even when the mount ends. If the file cannot be opened on the same device, the process is killed as before.

## Test

That test then passed ten times in ten. Someone else closed the library's descriptors behind its back, and lost the process's change in a takeover, with the daemon, and with the whole node. No such process ended with 0.
