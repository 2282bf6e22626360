# Keeping the kernel's memory true

**Problem.** Direct I/O and zero timeouts still leave the kernel an open file's size, and any pages
that `sendfile` or a mapping has read. It answers from those without a request, so no lease can be
checked ([fuse.md](fuse.md)). The seven tests in `promises/kernel.rs` all failed before this work. In the
worst, two machines each made 200 appends with `RWF_APPEND`, and one machine was left with 1.

## Options

Only the last was built. The others were judged from the kernel's source.

1. *Refuse.* A read that fills a page can be told from others, and failed with `EINVAL`, upon which
   most programs fall back. But a call that starts at the remembered size makes no request at all,
   nor does an append ask for its offset. `FUSE_COPY_FILE_RANGE` fails likewise: the kernel cuts the
   length to its own size first.
2. *Drop each page once it is read.* That races with its reader, has no deadline, and would have a
   running program fault for ever.
3. *A huge size whenever there is no lease*, so that every read must ask. Each `stat` undoes it, and
   the offset after an append would be that huge size too.
4. *Hold the memory under the read lease.* A hot file has no leases, and would need 3.
5. *Watch.* The primary knows which nodes have a file open through the mount. It makes a change at
   once, tells them when it is committed, and holds the answer until they have told their kernels.
   Nothing moves, so it works on a hot file, and a file that nobody else has open costs no message.

The price of 5 is that an idle descriptor now counts like a lease: if its node dies, the file's writers
wait for a term. Watching only the files whose pages were read would avoid that, and leave every wrong
size. The library's opens are not watched, since it refreshes the kernel itself. At first they were
once a page had been read, and fsx through the library took 7.6 s in place of 3.5 (one run each, on a busy machine).

A watch is not in the stream, and a new primary does not wait for the nodes to name theirs: one
dead node would add that wait to every takeover. That leaves a moment, which semantics.md states.

## Telling the kernel

- **Raising the size.** We expected `FUSE_NOTIFY_STORE` with no bytes to do it, as in the source that we
  read. On Linux 7.3 it succeeds and does nothing. A real byte will not do: at the start of a page it
  makes the whole page valid, and a probe read our `?` back. So we announce one byte and pass a null
  pointer. The size is raised, the copy fails, and no valid page is left.
- **Lowering it.** No notification does, so the warden looks the file up, by a name only it may use.
  That would serve for growth as well, but the kernel then raises the size *before* it drops pages, and
  the zeros that pad the last page could be sent as data. We drop, wait 1 ms, and then raise. Anyone's
  `stat` still does it in the kernel's order.
- **Answers wait for it.** The kernel does not keep attributes if it has been told anything since it
  asked for them. So a `stat` or `lseek` is answered only once its kernel has taken in all earlier news.
- **From the supervisor.** All three wait for a page's lock, and so perhaps for a read that the daemon
  has yet to answer. A daemon killed in that wait could never exit, and no successor would start. The
  supervisor is also who is left when the daemon freezes. If it is itself killed in such a wait, the
  mount needs `umount -f` (reasoned, not seen).

## `RWF_APPEND`

With a true size it is right unless it races. The request does not say that it is an append, but
`/proc/TID/syscall` does. That is too slow for every write, so it is read only for a file that another
writer has changed while it was open here. The primary knows that first, and sends the write back.

## Shared mappings

A dirty page goes back whole, so it would undo another machine's change to any other byte of it. The
primary refuses a write-back that overlaps a change which the node has not acknowledged, and a new
session starts with all of the file so marked. Writing dirty pages back *before* the change, as a
recall would, would save their stores, but only until the next fault, which no daemon can see.

## What a daemon cannot mend

- **The offset after a racing append.** The kernel reads its size before it sends the request, and adds
  the length. The reply has no field for an offset, and no error makes it start again.
- **The size on a node that is out of touch.** Only option 3 would make the kernel ask.
- **A machine that was paused** runs its programs as soon as it runs the warden.
- **`ESTALE` for a directory that was moved elsewhere.** The kernel must move its one name for the
  directory, and only tries for the rename lock. Dropping the old name takes a lock that the same
  `rename` may hold, and does nothing while the directory is in use. A new node id for the new place
  would work, but a process inside would keep the old one, whose `..` leads to the old parent for good.
  That is a wrong answer in place of an error that changes nothing, so the error stays.
