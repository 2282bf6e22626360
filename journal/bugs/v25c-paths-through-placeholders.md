# V25c, V25d, V25e. More calls met a placeholder behind a link to `/dev/fd`

Found by the review of [V25](v25-library-differs-from-the-mount.md)'s fix.

## How it showed

Through a symbolic link to `/dev/fd/N`, a path that went on below a lazy directory gave `ENOTDIR`. An `open` with `O_PATH` gave the placeholder, and `statx` with `AT_EMPTY_PATH` gave its attributes.

## Cause

The library repeats a call with real descriptors if the result shows a placeholder, and did not know these three signs.

## Fix

It now does. If the kernel gives `ENOTDIR` for a call on a path that the library could have served, the lazy directories are upgraded and the call is repeated.

## V25h: calls whose result shows nothing

`access`, `chown`, `utimes`, `statfs` and their like succeeded on the placeholder. Before such a call through the kernel, a process that has lazy files now walks the path, with the signal mask of an upgrade, which uses up no fence's error.
If that ends at a placeholder, the call is made with real descriptors, or gives `EIO` if the upgrade fails. The walk first came after the call, [which gave it a new deadline](y13-upgrade-starts-a-new-deadline.md#the-rest).
We did not build the earlier design, a walk with `RESOLVE_CACHED` before each call, since it would upgrade needlessly.

A placeholder could also lead to a wrong file. It stood for `/proc/self/exe`, so `realpath` of such a link gave the program's own executable. It now stands for `/proc/self/ns/mnt`, whose text names no file.

## What remains

Calls that never return to the library, such as `realpath` and `chdir`, give an error there (L16).

## Cost

A true `ENOTDIR` from the kernel upgrades the process's lazy directories. An `open` with `O_PATH` costs a `statx`, and so does each of the calls of V25h that the kernel makes.

## Test

Cases V25c, V25d, V25e and V25h, which were expected failures. Cases V25i and V25j failed before their fix too.
