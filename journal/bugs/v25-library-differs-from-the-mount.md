# V25. Four calls did something else under the library than on the mount

Found by an independent review.

## How it showed

1. `stat` through a symbolic link to `/dev/fd/N` gave the placeholder's attributes, and `open` gave `ELOOP`.
2. `bind` to `/proc/self/fd/N/name` gave `ENOTDIR` for a lazy directory.
3. `sendfile` died of `SIGSEGV` in a thread with a stack of 32 KiB.
4. A process that was stopped while it waited in `F_SETLKW` was given the lock, and kept everybody out until it was continued.

## Cause

1. The library knows a path through `/proc/self/fd` only by its text.
2. No hook looked at the path in a socket's address.
3. The copy had a buffer of 32 KiB on the stack.
4. The kernel withdraws the wait of a process that stops. The library does so for the signals that it can hold back, and `SIGSTOP` is not one.

## Fix

1. If the kernel's `stat` follows links and still finds one, or its `open` or `fopen` gives `ELOOP`, the library upgrades every descriptor and repeats the call once. The first call has changed nothing.
2. `bind`, `connect`, `sendto` and `sendmsg` upgrade what their address needs.
3. The buffer on the stack has 4 KiB.

The fourth is not fixed.

## Test

Case V25a runs the first three on the mount and under the library. Each failed under the library before the fix.

## Cost

A transfer of between 4 and 32 KiB now maps and unmaps its buffer, as longer ones did. An `open` that meets a real loop of links is made twice, and upgrades every descriptor.

## What remains

We tried no fix for either of these.

- **The stopped waiter** (case V25b). No two processes hold the lock, and the result is that of a stop just after the grant. A stopped process cannot withdraw its wait, so
  every wait would have to be the kernel's, at the price of an upgrade for each contended lock.
- **Other calls through a link to `/dev/fd/N`** (case V25c). A path that goes on below the link gives `ENOTDIR`. By reading, calls such as `access`, `chmod` and `utimes` meet the placeholder too.
  Their results do not show that they met one, so the library would have to walk each path beforehand. `--real-descriptors` avoids this.

## Attack

An independent review compared 69 results with and without the library. They covered links to `/dev/fd` on the mount and outside it, creates and truncations through such links,
socket addresses of odd lengths, and transfers of 1 to 70,000 bytes on a stack of 16 KiB. No data or lock was lost. These calls [still differ from the mount](v25-three-more-differences.md), as they did before the fix:

- Through such a link, `open` with `O_PATH` gives the placeholder, and `fstatat` and `statx` with `AT_EMPTY_PATH` give its attributes.
- `bind`, `connect` and `sendto` on a lazy file give `EBADF` instead of `ENOTSOCK`.

The fix also made an `open` that meets a loop of links one more way to [keep another thread's `flock` past its close](rename-delays-an-unlock.md#attack).
