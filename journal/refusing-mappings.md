# Refusing mappings

## The problem

A load from a mapping runs no kernel code. While a whole node is paused, nothing can drop its pages, and a private mapping
shows old bytes (M5). No repair exists, so the default must refuse. But `mmap` makes no FUSE request.

## The options

All were tried on Linux 7.3.

| option | result |
| --- | --- |
| Fail the reads that fill pages. | It is exact, but `mmap` succeeds and the program dies of `SIGBUS`, with no chance to fall back. |
| fanotify's `FAN_PRE_ACCESS`, which is reported at `mmap`. | The mark gives `EOPNOTSUPP` on FUSE. |
| Passthrough to a message queue, which cannot be mapped. | `mmap` gives `ENODEV`, and all else still reaches the daemon. But the kernel opens the queue with the caller's flags, so `O_DIRECT` gives `EIO`. |
| Passthrough to a file of a second FUSE mount, which accepts `O_DIRECT`, refuses `mmap` and needs no request to open. | Every open gave `EIO`. |

We use the queue, with failed page reads behind it, and mount with `noexec`. A file that is first opened with `O_DIRECT` has no backing
file until its last close. The kernel fails an open that lacks a backing file while the inode has one, so `O_DIRECT` on a
file that is already open here without it gives `EINVAL`.

## What went wrong on the way

- Git once died of `SIGBUS` in the tests and never by hand. A queue of the default size counts 80 KB against its user's
  limit, so the tenth mount on the machine had no backing file. The queue now has room for one byte.
- Refusing every page read broke overlayfs, which copies a file up through the page cache (case V9). Pages are now refused only
  where a mapping could exist.
- Passthrough forbids `FOPEN_NONSEEKABLE`, with which the daemon told the gate that a size was in doubt. The gate now asks.

## What it costs

- Git, and programs or scripts that are run from the mount, need `mappings = true`. Dovecot, Postfix, SQLite, `cp`, `rsync`, `tar` and `grep` do not.
- The choice is made when the mount is, so it takes a restart. A daemon of 0.3 knows no backing files, so going back to one takes a restart too.
- By our reading, kernels before 6.17 refuse a queue as a backing file and accept `/dev/null`, which is tried second. That has not been run.
