# PB5, PB6. A restore failed on NFS, and in an ordinary user's read-only directory

Found by an independent test. Neither lost anything.

## PB5

A file gets its name by `renameat2` with `RENAME_NOREPLACE`. NFS and CephFS refuse every flag, so no restore there could finish without `--overwrite`.

It now links the file and removes the temporary name, which refuses an existing name just as atomically. Where there are no hard links either, it uses a plain rename. That can replace a file that
another program makes in the same instant, since the kernel has only just checked the name. We saw no better way on such a file system.

## PB6

The first attempt gives each directory its mode from the backup. If that is 555, an ordinary user's second attempt could write nothing there, and with 000 could not even enter.
A restore now gives the owner full access to each of its own directories that exists, and the mode from the backup at the end, as it does for a new one. `DIR` is left alone if it is to keep its own mode.

## Test

Cases PB5a, PB5b and PB6. A seccomp filter stands in for the file systems: we ran neither NFS nor CephFS.
