# PR2. A reload forgot open files beyond the first 65,536

Found by the independent test under stress at 1156deb3.

## How it showed

With 70,000 descriptors open on a node, a reload made a removed file give `ESTALE` to the process that had it open. An `fsync` through such a descriptor succeeded although another machine's write had been lost.

## Cause

Once the recovery table was half full, an open got no entry ([E11](e11-open-files-stop-locks.md)). The next daemon told the primary that those files were closed.

## Fix

An open or create takes its slot before it is sent, and gives `ENFILE` if there is none. Our first rules for sharing and growing the table [had two faults](af4-limit-on-open-files.md).

From version 4 a new table has 524,288 slots. Release 0.4.0 empties a table whose size is not its own, so a larger one would lose every fence in a rollback, or under an old supervisor. A table therefore keeps the size that it was made with, and grows only when the node is restarted after `finalize`. One entry for each file would have passed the case, but not one with 70,000 different files.

The reload from 0.4.0 itself cannot recover what that release did not record. The changelog says to restart such a node.

## Test

`a_reload_forgets_no_open_file_however_many_there_are` and `an_open_beyond_the_limit_changes_nothing_and_works_after_a_close` in the engine's directed tests, and the cases PR2a and PR2b.

## Cost

48 MiB more of tmpfs for each node, and a limit of 262,144 open files where there was none.
