# NC1. Read errors that passed made a node throw its store away

Found by the independent test of the core and its disks at 1156deb3.

## How it showed

Three disks failed their reads for 15 s, as they might behind one storage network. No byte was harmed. Each node set its shared area aside, and the volume
waited for an `accept-loss` that would have emptied it. With the fault on one half-full disk, that node fetched everything again, and filled the disk.

## Cause

Any `EIO` counted as damage. The rebuild came 200 ms after the first error, could not read `CURRENT`, and so gave the store up.
Three other steps made the same mistake: the salvage recorded unreadable rows as lost, an unreadable spare copy counted as none, and the manifest was rolled back to its spare.

## Fix

`EIO` cannot simply mean absence, because a bad sector gives it too, and must heal. But a bad sector fails every time, while the rest of the disk answers.
So each of those steps now needs two failures, each followed by a probe that succeeds. The probe reads the first page of up to 48 of the store's files with direct I/O,
and fails if most do. A gap must also have the same end both times. One probe would not do, since the errors may end between the failure and the probe.

While the probe fails, the daemon serves its mount without its copies, and tries again every 2 s. A daemon that meets the errors as it starts now does so too.

A probe that writes a file and reads it back was considered. It needs room, and a disk's write cache could answer it.

## Cost

Each gap is measured twice, and a ruined index is read up to four times, where it was twice. A disk that has lost most of its files for good is no longer refilled: its node stays without its copies until the disk is replaced.

## What remains

A store that is really ruined is still set aside without asking whether the other copies are sound, and keeps its room until the operator deletes it.
A passing fault that hits only a minority of the files still looks like bad sectors.

## Test

The cases NC1a to NC1d, `only_damage_that_is_met_twice_is_reported` and `a_gap_is_only_what_fails_twice_in_a_row`.
NC1c, the case of the salvage, at first passed without the fix. The running node rewrote its table during the fault, which cached it again. Waiting longer did not help, so the case now stops the nodes first.
