# What became of release 0.3's losses and wrong answers

The README of 318cf4c3 had 34 rows in its first two tables. Each is below, under the class that closed it. *Limit* means that it is among [the known limits](../docs/known-issues.md).

| rows | outcome | page |
| --- | --- | --- |
| H5 | Fixed. A `sync` without the library that misses the library's writes is a limit. | [Commit before returning](bugs/h5-commit-before-returning.md) |
| E10c | Fixed. A descriptor that is opened after the loss is a limit. | [Numbered losses](numbered-losses.md) |
| C5 | Fixed, once the cluster is finalized | [Revocation](bugs/c5-revoke-before-granting.md) |
| V8 | Fixed | [Watermarks](watermarks.md) |
| O1; the reused volume number; O4 | Fixed by `emberfs migrate`. O4 with a node's keys is a limit. | [The migration](migration.md) |
| V21; V27 | Fixed. V21 remains during a reload from or to 0.3. | [One lock for each lazy file](lazy-file-locks.md) |
| The two opens by an old mode; the `rename` from outside the pid namespace; the two rows without the gate | Those modes no longer exist. | [One configuration](one-configuration.md) |
| W5; O13; W1 | Fixed | [The trash](trash.md) |
| M5, of a private mapping and a false end of file | The end of file is fixed. Mappings are refused by default. | [The holder](bugs/m5-gate-flags-and-holder.md), [mappings](refusing-mappings.md) |
| V24 | Fixed | [Colliding names](bugs/v24-colliding-names.md) |
| W9 | Fixed | [A moved or covered mount](bugs/lazy-unmount-looks-healthy.md) |
| M5f | Fixed for other threads, and for every process that the node can see | [The gate's flag](bugs/m5-gate-flags-and-holder.md) |
| S8; S9; both of U5 | Limit: two of three copies fail together. | |
| F8; M12; the starved `chmod`; both of `fallocate`; `link` beside `unlink` | Limit: the kernel answers without a request. | [Sizes](bugs/late-reply-takes-size-back.md), [links](bugs/link-beside-unlink.md) |
| L16; both of V25 | Limit: a lazy descriptor is reached through `/proc`. `ENOTSOCK` is fixed. | [Lazy descriptors](lazy-descriptors.md) |

## Two limits that a refusal could close

Both concern only the bare mount, on kernels with a bug that later ones have repaired.

- **M5f** needs a descriptor that changes hands during its first `sendfile`, or is shared with another pid namespace, and an `F_SETFL` within the same microseconds.
  To close it we would have to refuse every transfer from a writable descriptor, which breaks programs that work today.
- **M1** needs a linked io_uring request on a descriptor with `O_NONBLOCK`. To close it we would have to refuse that flag, with which `tar` and `grep` open files.

A third was of our own making, and is gone: [the kernel's cache of the names above a volume](fuse.md#caching-the-fixed-directories).

## What had been seen once

[The fifth check](checks/promise-check-5.md#what-had-been-seen-and-never-explained) found the cause of the torn `sendfile`, and has the numbers of clean runs for the `EXPUNGE`, the Maildir drill and the `fsck`.
