# Cyrus, and read-only shared mappings

## The problem

Cyrus maps every file that it reads with `MAP_SHARED`, and changes it with `write`. The kernel refuses shared mappings of files that use direct I/O,
so Cyrus stopped at its start. [Writable ones](bugs/m11-shared-mappings.md) cannot be fenced.

## The options

| option | verdict |
| --- | --- |
| `FUSE_DIRECT_IO_ALLOW_MMAP` | It allows writable mappings too, with no request that could be refused. |
| Passthrough to a sealed memfd | The seal did not refuse a writable mapping through the mount. |
| The library makes a private mapping instead | Kept. One that is never written shows the page cache, which callbacks keep true. |

It needs `mappings = true`, because [any mapping can be stale](refusing-mappings.md) after a pause of the whole node. Three rules complete it:

- The process's own changes to a mapped file go through the kernel. A library write under a lock may return before its invalidation.
- No write is logged to a file of which the kernel has read pages. Without that, a prototype gave 324 stale loads and 26 `SIGBUS` in 1,200 writes by another local process.
- `mprotect` refuses to make such a mapping writable. It reads `/proc/self/maps`, and only in a process that has made one. A table of ranges would have needed hooks on `munmap` and `mremap`.

## What the failover test showed

Three servers append to one mailbox while the primary is killed or cut off. No accepted message was lost or doubled, and all servers agreed on the UIDs.

- A worker that had got `EIO` was reused, and told every later client that their mailbox did not exist. So Cyrus needs `fail_stop`.
- While its node is down, each new worker fails, and after five the master disables the service until `SIGHUP`. We expected `babysit=1` to prevent that. It does not.
- With three nodes fighting over one mailbox, an append took 0.1 to 0.7 s on a machine with a load of 100. That was not traced. Route each user to one server.
