# A check of logged appends

A review tried to break [logged appends](../logged-appends.md) before their release, by reading and on three real nodes. The control was a build from before that change. It found two regressions, both now fixed, and one older bug.

## The kernel kept an old size

One process appended 100 bytes under the library, and woke another through a pipe. That one had the file open through the same node's mount. These are its wrong answers in 200 turns:

| | control | logged appends | with the fix |
| --- | --- | --- | --- |
| the offset after its own append | 0 | 200 | 0 |
| `ftell` after a stream's append, with or without the library | 0 | 199 | 0 |
| `copy_file_range` | 0 | 195 | 0 |
| `FIONREAD` | 0 | 172 | 0 |
| a lock from `SEEK_END` | 0 | 200 | 0 |

The contents were always right. So were `stat`, `fstat`, `read`, `SEEK_END`, `sendfile`, `splice`, `RWF_APPEND`, a new descriptor, and every call on another node.

An append used to wait for the kernel's invalidation, and a logged one cannot. So no append is now logged while the node has a callback on the file, and the open that registers one first stops those appends.
They are stopped apart from other logged writes, whose new tokens could otherwise keep that open waiting. Only a descriptor that was opened with `O_APPEND` logs appends, since the node must know what its token is for.

**The older bug is L18.** The control gives the same wrong answers after a logged `pwrite` that grows the file (197 to 199 of 200), and after an append under an exclusive lock that the other process ignores (19 or 20 of 20).
An `fsync` after the `pwrite` left none. The same cure would end all logging on real descriptors, so this stays [open](../../docs/known-issues.md).

## A hot file delayed mail

The [throttle](../hot-files.md) can hold only a write that has not returned. We ran `bench mail` at 1,000 a second beside `bench hot`, both on the primary's node, on eight cores of a busy machine and on tmpfs:

| | mail's p50, ms | its p99 | the hot file's appends a second |
| --- | --- | --- | --- |
| control | 0.8; 1.0; 1.5 | 1.7; 1.9; 6.3 | 24,000; 26,000; 17,000 |
| logged appends | 15; 14; 13 | 29; 26; 22 | 41,000; 45,000; 29,000 |
| with the fix | 1.0; 2.5 | 2.2; 11 | 19,000; 11,000 |

The last run of each row was on a much busier machine. The control and the last run of logged appends are release builds, and the rest opt-level 2. In release builds, logging had not slowed the hot file alone:
41,000 against 33,000 on one node, and 62,000 against 55,000 on three.

No append is now logged to a file that over five processes write, which is where the throttle begins.

## What held

| trial | result |
| --- | --- |
| 600 seeded sequences of calls, as root and as a user: appends, offsets, truncation, `dup`, `fork`, `exec`, `F_SETFL`, `SCM_RIGHTS`, streams, names, set-id bits, `RLIMIT_FSIZE`, `O_SYNC` | All 29,934 results were those of ext4. |
| exit, `SIGKILL` or `exec` straight after an append | All 300 were there at `waitpid`. |
| turns by a pipe or a lock, on one node and on two | All 3,600 were in order. |
| inotify, on the file, its directory and another node | 120 events of 120 |
| bash's `>>` and `tee -a`; `doveadm save` into mbox and mdbox | 1,320 lines in order; 121 messages of 121 in each |
| a quota | `EDQUOT`, and every byte that had returned was there. |
| four reloads and eight handovers under nine appenders, with the fixes | 40,834 appends and 2,889 offsets, with no error or loss |
| 13 faults, among them crashes, freezes, cuts and slow disks, with the fixes | Of 54,324 appends, none was torn, doubled or out of order. 47 were lost, and their writers got `EIO`. All 3,837 offsets were right. The longest call took 4.2 s. |
| the library of 0.3 on the new daemon, the reverse, and a cluster that is not finalized | Right in 200 rounds each |

When all three disks were declared full at one stroke, one run in two lost an append that had returned, and its process got `EIO` in place of `ENOSPC`. By reading, that can happen to any write that is logged just before its permit goes.
The new library's appends fail with `EIO` on an unreleased daemon of version 3 that does not know them.

Postfix was not tried.
