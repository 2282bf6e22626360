# An attack on fsync, locks, the mount and descriptors

An independent review attacked the fixes since release 0.3: numbered losses, locks that wait for writes, durable links, revocation, early release, deadlines,
refused mappings, the library's descriptors, and locks that end with their close. Each design was read for holes, and then tried on real nodes. The machine was busy, with a load of 20 to 160.

## What was found and fixed

| what happened | how it showed | fix |
| --- | --- | --- |
| A lock of an open file description outlasted its close. | Another node was refused after up to 40 of 40 closes. `flock` and a process's locks never were. Afterwards none was, in 2,000 rounds. | [The primary asks about these too.](../bugs/flock-outlasts-close.md) |
| Opening an existing file for writing with `O_DIRECT` always gave `EIO`. | `io_uring_is_refused…` failed. An open for reading was the control. | The open had counted itself as an earlier descriptor. |
| An open with `O_DIRECT` gave `EIO` beside plain opens. | 130 of 2,500. Afterwards 0 of 1,500. | Unanswered opens and the gate's descriptors now count. |
| `dup2` of a closed number gave the program a descriptor of the library's. | Random calls on the numbers 511 to 518 were compared with tmpfs. | Ours had moved to the closed number. `ioctl`, `isatty`, `posix_fadvise` and `fstatat` saw ours too. |
| An fsync failed with nothing lost, if the primary died within 200 ms of a session's start. | `a_restart_fences_the_lock_holders…` failed in 2 of 8 runs. Afterwards in 0 of 8. | The node counted as away until the next housekeeping. That now ends before its first call. |
| A writer on the bare mount kept a write lease that it could not use, so its death failed other nodes' fsyncs. | The audit | The route returns such a lease at once. |
| After an upgrade, a new descriptor's fsync failed for a loss that 0.3 had recorded. | The audit | A node that does not have the file open is owed no warning. |
| At version 2, a lease that was lost with a primary was forgotten at a handover. | An expected failure | The loss is recorded as one of all files. Until the cluster is finalized, each later handover can then cost an open file one needless error. |
| An heir that died before its inspection sent an untagged change. | By reading, and then a directed test | [It counts as an heir.](../bugs/c5-revoke-before-granting.md) |
| A restart tore a `sendfile`. | Case M5t | [The call returns a short count.](../bugs/f7-sendfile-tears-writes.md) |
| The gate missed a parent's copy of a descriptor under another number. | By reading | It compares all their numbers. |

Two fixes covered the `flock` of a real descriptor, so [the library's was removed](../bugs/library-flock-outlasts-close.md).

## What held

Four nodes ran nine readers, a writer, and four processes that raised a counter under a `flock` in another volume and delivered mail as Postfix does. A primary was killed and started at once, also
beside a node that was cut off, or was reloaded, frozen or cut off. There was one run of 75 s each with a trusted clock, an untrusted one, and an unfinalized cluster.

In 70 faults, none of about 300,000 reads was stale, none of 14,094 values of the counter was given twice, and no linked message was lost. The slowest read took 4.24 s.

## What has no fix

- **The next holder of a lock in another volume can miss an unsynced write.** The data's primary was cut off, its process wrote and unlocked, and the next holder then opened the file and read the old bytes.
  That is the limit of a descriptor that is opened after a loss, and looks the same as a holder that died before its write. To close it, an unlock would have to drain every shard's logs, or the holder of any
  lock would have to give up logged writes elsewhere. Neither would see an heir's writes without an inspection. Not built.
- **A starved `chmod`, a loop of `fallocate`, and `link` beside `unlink`** are cases in which the kernel answers without a request. They moved to the limits.
- **`F_SETFL` in an unrelated process (M5f).** The kernel cannot set one flag alone, nor say who shares an open file. Only refusing every transfer from a writable descriptor would close this, on kernels without the repair.
- **Two names with one hash (V24).** A position of 63 bits cannot also say whether the other name still exists.
- **Stopped clocks at version 2 (C5).** That version cannot store a note.

`O_DIRECT` still gives `EINVAL` just after another descriptor's last close, if the gate's has yet to follow. That was 1 of 1,500.
