# V25. Three more calls do something else under the library than on the mount

Found by an independent review. They are open, and were there before [the fix of V25](v25-library-differs-from-the-mount.md).

## How they showed

1. `open` with `O_PATH` of a symbolic link to `/dev/fd/N` gives the placeholder of a lazy descriptor, so `fstat` then shows a symbolic link.
2. `fstatat` and `statx` of such a link give the placeholder's attributes if they are given `AT_EMPTY_PATH`.
3. `bind`, `connect` and `sendto` on a lazy file give `EBADF` instead of `ENOTSOCK`.

## Cause

1. The library repeats an `open` only after `ELOOP`, and this one succeeds.
2. `through_kernel` takes the flag to mean that the path is empty, and so that no link was followed.
3. Their hooks upgrade what the address needs, but not the descriptor itself.

## Fix

We tried none. No data or lock is lost, and `--real-descriptors` makes no placeholders.

## Test

Cases V25d, V25e and V25f are expected failures, in that order. Each first checks that its call is right on the bare mount. The last tries only `sendto`.
