# What a local user could do, and what the kernel lets us refuse

**Problem.** An audit found that any local user could read all mail, crash the daemon, shut out its
probes, block its start or fill the disks. A writable shared mapping could also undo a completed write.
**Options.** Guard each case, or remove the feature or the rule behind it.
**Decision.** Writable shared mappings are refused, names that start with `.emberfs-` are reserved, the
node closes its own directories, and HTTP runs on axum. A BPF hook against `sendfile` was not kept.
**Number.** In 1,000 races of a `pwrite` with a mapped store, no write is lost and every store is reported.

## Shared mappings

Writeback sends a whole page. If a `pwrite` lands after the kernel has read the page, a later writeback
undoes it. The engine guarded against this between machines, but not within one.

| option | verdict |
| --- | --- |
| Keep a copy of each page that the kernel reads, and write back only the bytes that differ. | It works in principle, but adds a second cache, and mapped stores still cannot be fenced. |
| Never allow shared mappings, and have the library turn read-only ones into private ones. | Every writable mapping fails at `mmap`, but Cyrus would then run only under the library. |
| Allow them, and refuse all writeback. | Chosen. It removes the writeback case from the engine. |

FUSE sends no request for `mmap`, so the daemon cannot refuse the mapping itself. The library does. On
the bare mount, a program learns from `msync` or `fsync`, and only where an operator has turned
`shared_mappings` on.

## Refusing `sendfile` and `splice`

These read the page cache without asking the daemon. If they failed with `EINVAL`, programs would fall
back to `read`. The kernel has no security hook for them. So we wrote a BPF program of 15 lines for the
`file_permission` hook, which refuses a read of a FUSE file when the current system call is one of those.

On a separate machine with Linux 7.3, the kernel refused to load it (`EPERM`), even for root. We stopped
there, so its effect and its cost are unmeasured. It would not have been kept in any case:

- It deletes nothing. Mappings, running programs, `io_submit` and the offset after an append use the same
  cached pages and size, so all the page cache workarounds would stay.
- It cannot see a splice that is made through io_uring.
- It would run on every read and write of every file system on the machine, and would add a BPF compiler
  and loader to the build.
- Not every kernel allows it, as ours showed, so the stated limit would have to stay too.

## A node that cannot start

A failed node now leaves a disconnected FUSE mount, which gives `ENOTCONN` to everyone and needs no process.
That does not cover the time between a boot and the first start, so the bare directory also gets mode 0.
We considered making it immutable, which would stop root too, but then `rm -r` of a test cluster fails.

## The runtime directory

Moving the default to `/run` would remove the cause. But `/run` is on a disk in many containers, where
the process logs would be written back all the time. So root exchanges a directory that is in the way
for its own, in one `renameat2`.

## The top directory

Every node answers for the directories above a volume from the map, so `chmod` cannot change them. Having
the root volume's primary publish a `chmod` would put a map write inside a system call. Instead
`emberfs volume set-top` stores the new owner and mode in the root volume's entry, which overrides the rest.

## Fuzzing

The test gives a real daemon a packet socket in place of `/dev/fuse`. So it needs no hook in the
product, and covers the session, the library's server and the engine, on the primary and across the network.
Our wrong guess: we first checked the node's real mount afterwards, and saw `EIO`. The fuzzer had opened
the top directory as a regular file, which no kernel does, and the next daemon inherited that handle.

## Found by reading

Both findings were true. A file's fence kept its ledger slot until somebody fsynced that file, so enough
lost writes made every lock fail with `ENOLCK`. And a node kept a route for every volume that it had ever used.
