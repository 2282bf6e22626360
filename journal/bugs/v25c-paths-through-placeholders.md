# V25c, V25d, V25e. More calls met a placeholder behind a link to `/dev/fd`

Found by the review of [V25](v25-library-differs-from-the-mount.md)'s fix.

## How it showed

Through a symbolic link to `/dev/fd/N`, a path that went on below a lazy directory gave `ENOTDIR`. An `open` with `O_PATH` gave the placeholder, and `statx` with `AT_EMPTY_PATH` gave its attributes.

## Cause

The library repeats a call with real descriptors if the result shows a placeholder, and did not know these three signs.

## Fix

It now does. If the kernel gives `ENOTDIR` for a call on a path that the library could have served, the lazy directories are upgraded and the call is repeated.

## What remains

The result of `access`, `chmod` or `utimes` does not show that the link ended at a placeholder (case V25h), and forwarded calls such as `chdir` never return to the library.
It would have to walk each path beforehand. On the mount that walk could double a call's 5 s, and use up the error of a fence.
The design to try is a walk that cannot wait for the node: `openat2` with `O_PATH` and `RESOLVE_CACHED`. That gives `EAGAIN` at a link in `/proc`, and the library would then upgrade every descriptor.
It also gives that for any name that is not cached, so many upgrades would be needless, and each call on a path outside the mount would cost two more. It has not been built.

## Cost

A true `ENOTDIR` from the kernel upgrades the process's lazy directories. An `open` with `O_PATH` costs a `statx`.

## Test

Cases V25c, V25d and V25e, which were expected failures.
