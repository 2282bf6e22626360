# ST6. A disk that gave errors took the mount down

Found by the independent test of storage at 1156deb3.

## How it showed

With a `log_dir` that failed its writes, every delivery on the server failed.

## Cause

A daemon did without its copies only if its claim on the directories failed, and the page cache answered that. It then failed to open the journal, and the supervisor waited 5 s before each new start.

## Fix

An error of a disk leaves a note in the runtime directory. Until the copies have been opened again, each claim then flushes a write to both disks.
`EUCLEAN` and `EBADMSG` count as errors of a disk too. A daemon that asks to be started again waits at most half a second.

## Cost

None while the disks work.

## Test

The cases ST6a and ST6b. The two further errors and the shorter pause have no test.
