# M5. `sendfile` on the bare mount gives old bytes, zeros, torn writes or a false end of file

Found by the review of 3d6dfa5, in its part on the mount.

**Fixed where the gate runs**, except as "What remains" says.

## How it showed

After a whole node had been paused or killed, `sendfile` gave old bytes. It gave end of file at the old size, as did `io_submit` and `copy_file_range`. With no fault, 11 of 548,000 calls
had zeros, and 1,498 of 47,000 were torn. Linux 7.3 does the same as 6.18.

## Cause

The kernel answers these calls from its cached pages and size, without a request. Neither can expire, and the kernel reads the page and the size at different moments.

## Fix

At first the daemon refused to fill the cache for anything but a mapping. That ended most old bytes, but not the false end of file, and it made `sendfile` unusable. A node that cannot have the gate still works
that way, until [that mode was removed](../one-configuration.md).

Each of these calls first waits for fanotify's `FAN_ACCESS_PERM`, if somebody listens. The invalidator now does (`fuse/src/page_cache/gate`), and looks at the caller's system call.

- For `sendfile`, `splice` and `copy_file_range` it sets `O_DIRECT` on the caller's descriptor. The kernel then asks the daemon, as for `read`, even if the file is mapped.
- For `io_submit`, and any call that it does not know, it makes an `fstat`. The daemon answers that once the kernel's size is right, or fails it as it would a `read`.
- The kernel cuts `copy_file_range` short before the event. So that call is refused if the size was in doubt within the last 5 s, unless the file is unchanged since an earlier call.

So no size is poisoned at a deadline any more, which ends [H2](h2-append-fails-in-takeover.md). Sizes are still poisoned as the mount ends.

These obstacles had to be overcome.

| obstacle | answer |
| --- | --- |
| The kernel decides at each open whether the file is watched. | The supervisor marks the file system before it attaches the mount. The mark is on that one superblock, so it covers bind mounts and other mount namespaces. |
| The kernel opens the file for each event, and gives `EPERM` if that fails. | The daemon answers at once, and so does whoever fails calls in its absence. The open has flags that no program can pass. |
| A watched program loses `ETXTBSY`. | The daemon gives it. The invalidator keeps the table across restarts. |
| A caller can swap its descriptor for a file whose close never ends. | A thread with no other descriptors borrows it, and each user may keep only so many threads waiting. |
| The group would close when the whole node is killed. | The supervisor leaves a copy in systemd's store of descriptors, and the next one denies every call on it. `emberfs dev` plays both parts. A test speaks systemd's protocol, but systemd itself was not run. |
| The kernel reads for one `sendfile` 64 KiB at a time, and the audit found writes torn there. | The gate announces each such call. The daemon reads up to 1 MiB at once, and serves the rest of that call from it. |
| A lock from `SEEK_END` can now rest on an old size. | See [M6](m6-lock-from-poisoned-end.md). |

**The hang in the review's trial** was fsx's own. It runs `sendfile` in a thread and reads the other end of a socket, which stays open if the call fails. The trial set its mark late, so fsx's
file was not watched, its `sendfile` got the refusal, and fsx waited for ever. It hangs in the same way on any mount without the gate.

## What remains

- A closed group allows everything, and only a process can keep one open and answer it. So a node that is killed whole, and that no service manager runs, still gives a false end of file on its old descriptors
  (`known_bug_a_node_that_no_service_manager…`).
- A caller outside the node's pid namespace cannot be inspected ([semantics.md](../../docs/semantics.md#what-the-kernel-gets-wrong)).

## What no file system can mend

- **The offset after a racing append** (case M12). The kernel takes it from the cached size before it sends the write, and the reply has no offset. The only event before a write is
  `FAN_PRE_ACCESS`, which FUSE does not allow, and which would not close the race either. The gate could move the offset only while the kernel holds the descriptor's position, or after the call has returned.
- **`FIONREAD`** is answered from the cached size, with neither a request nor an event (`known_bug_fionread_gives_the_old_size_in_an_outage`). It is now right in a takeover.
- **A page that is mapped** is read with no system call (`known_bug_a_private_mapping_is_stale_while_the_whole_node_is_paused`). POSIX allows that for a private mapping.

## Test

`promises/gate.rs`, above all `no_old_page_or_end_outlasts_a_pause_of_the_whole_node` and `sendfile_from_a_mapped_file_gives_no_zeros_and_no_part_of_a_write`. The tests of `promises/kernel.rs` run with the gate and without it.

## Cost

Every read on the bare mount takes an event, an `OPEN` and a `RELEASE`. On a busy machine, a small `pread` took 80 µs in place of 20. The library's reads do not. [semantics.md](../../docs/semantics.md#what-the-kernel-gets-wrong) lists the side effects, of which `O_DIRECT` in `F_GETFL` and
`EPERM` from `copy_file_range` after an outage matter most. Write leases (`F_SETLEASE`) have become useless. If a daemon dies between noting an open and replying to it, and no later daemon gets that call, the file can give `ETXTBSY` on that machine until the node restarts ([journal](text-busy-after-a-crash.md)).

## Attack

Of the refusal: a second review could not fill the cache with `fadvise`, `readahead` or `finit_module`, but got zeros from a file that had been mapped.

Of the gate: a second review found three faults, and mended them.

| fault | cause | repair | test in `promises/gate.rs` |
| --- | --- | --- | --- |
| With no fault, reads took 3.2 s among 300 readers and 9.6 s among 6,000, where a third gave `EPERM`. Among 1,500, `sendfile` gave `EINVAL`. | Each verdict wakes every waiting caller, and `/proc` shows only a sleeping thread's call. | Verdicts go out in rounds, and callers are inspected just before each. The longest reads now take 0.3 s and 2.3 s. | `every_caller_of_a_crowd_is_served` |
| After a node was killed whole, some calls waited for ever. | The dead invalidator had read their events, and the kernel does not give those again. | Whoever shuts the gate first denies every number of a descriptor. | `calls_that_the_gate_was_deciding_end…` |
| Calls waited for ever if the supervisor was killed beside a frozen invalidator. | Only a daemon or a supervisor resumed it. | The supervisor's death sends it `SIGCONT`. | `calls_end_when_the_supervisor_is_killed…` |

These gave the same results as on 0.2: `cp`, `cat`, `rsync`, `ETXTBSY`, `dlopen`, mappings, a loop device, `fio` with `libaio` and `splice`, a caller in user and pid namespaces, `strace`, inotify, read leases, locks,
and unaligned calls after `sendfile`. Write leases differ, as described above.

A review then sent crowds of 300 and 1,500 threads through the gate with `pread`, `sendfile`, `splice` and `copy_file_range`. The smaller crowd also met a reload, a crash of the daemon, and repeated stops of its own process.
All of about 79,000 calls gave the right count, and none failed. On four busy cores the longest took 0.4 s among 300 threads, and 5.0 s among 1,500.

**The gate could undo another thread's `F_SETFL`.** It reads a descriptor's flags and then sets them with `O_DIRECT` added, which is not atomic. A thread that set `O_APPEND` just then lost the flag, and its next write overwrote fsynced data.
With the flags being set in a loop beside a descriptor's first `sendfile`, that took 3 to 59 rounds. It never happened with `pread` or under the library.

## Without the gate, nothing is left to refuse

A `sendfile` from a mapping's pages, and a read at the cached end, make no request.

- We had the daemon refuse every page on a node without the gate, so that `sendfile` would find none. A reader of a private mapping then died of `SIGBUS`, and a program that was run from the mount died of `SIGSEGV`.
  `mmap` itself makes no request, and so cannot be given an error. The change was not kept.
- For the end of file, [both possible sizes have been tried](h2-append-fails-in-takeover.md). The old one gives the false end, and a poisoned one fails appends. After a pause of the whole node, no process has run that could set either.

A node could only refuse to run without the gate. Every node of 0.2 that is upgraded by a reload would then stop, so `doctor` warns instead.
