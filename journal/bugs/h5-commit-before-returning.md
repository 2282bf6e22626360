# H5: the bare mount commits a change before it returns

## The problem

The kernel answers `sync` and `syncfs` on a FUSE mount by itself. In case H5 a cut-off primary took a write, `syncfs` returned 0, and
the write was lost with that one node. Linux 7.3 does not offer `FUSE_HAS_SYNCFS`.

## The options

These figures are from a trial on 0.3, on two cores of a busy machine, with journals on a disk and two runs each.

| | as before | commit before returning | commit at close |
| --- | --- | --- | --- |
| 4 KiB write and `fsync`, median in µs | 941, 599 | 825, 767 | 644, 655 |
| `dd` with 4 KiB blocks, MB/s | 15, 15 | 6, 5 | 15, 18 |
| `cp -r`, files a second | 702, 609 | 438, 451 | 434, 401 |

Committing at close misses a file that is still open, as in the case itself. So every change through the mount now waits for its commit,
unless the kernel passes `syncfs` on or the process has a channel of the library, which sends `sync` to the node
(`route/unseen_syncs.rs`). Locks do not wait.

## What it costs

By that table, a program that writes small blocks without syncing runs at about a third of its speed, and `cp -r` at two thirds. The main job runs under the library, and pays nothing.

## What remains

A `sync` by a process without the library still misses the library's writes. Only the kernel can close that.

## The tests

A test that needs a lost write must now have a channel. Such tests load the library, make one call through it, and then make the same
calls as before. `emberfs check` and the audit get their lost writes only from their clients under the library.
