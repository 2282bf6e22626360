# LI2r, J5, J6. Three suspected bugs of the library

All three were found by reading. Two are real. They are fixed, except for one race of J5.

## LI2r: a handler runs inside a transfer

Case LI2r has a pipe raise `SIGIO` as it gets the data. The handler sets the source's offset to 0, and the library then sets it to 4. The bare mount leaves it at 0.
The library's write could wait without limit, so signals were open during it, and the handler ran before the offset was advanced.

| option | against it |
| --- | --- |
| Leave the call to the kernel. | It refuses a writable source (BM5). |
| Hold signals back, and look for them, as a wait for a lock does. | With threads, the kernel gives the signal to another thread, and the transfer is never interrupted. |
| Write without waiting, and wait in `ppoll`. | Named pipes and terminals have no such write. And `ppoll` does not say whether the handler had `SA_RESTART`. |

We built the third, in `client/src/sending.rs`. Signals are blocked, no write waits, and the offset is set before any wait.
If the program has both kinds of handler, the wait lets in those without `SA_RESTART`, and the others every 50 ms. So it knows which kind has run, and begins afresh or gives `EINTR`.

**Cost.** A terminal is written byte by byte, at about 70 KB a second on a busy machine, and a wait reads every signal's action. A transfer with an offset of its own, as Dovecot makes, is unchanged.

**Test.** Case LI2r, and case LI2s for a full socket. Both failed before the fix, and pass on the bare mount.

**Repairs.** The independent test of this fix found two regressions. Named pipes and terminals lack `RWF_NOWAIT`, and we had left them to the kernel, which refuses a writable source (XL1).
A named pipe now gets its pages by `vmsplice`, and a device is polled first. If another writer then takes a terminal's last room, signals wait until it has more.
And no poll reports that a full Unix socket has been shut down, so the wait never ended (XL2). It now tries its write again every 50 ms. Both have a case, which failed before its repair.

## J5: the library's numbers

Case J5 polled eight numbers that the program had not opened, and four passed for open. `select` did the same, and a file action of `posix_spawn` could give a child one of the library's descriptors.

`poll` now gives `POLLNVAL` for them, and `select` gives `EBADF`. A file action that copies an unopened number keeps the library off that number for good, since no hook runs in the child.
Both polls now read their arguments in every process that has used the mount. Cases J5 and J5b failed before the fix.

The [race with `dup2`](library-descriptor-numbers.md#what-remains) is real, and stays open as case J5c.

**A failed attempt.** We counted the upgrades that are under way. With threads, a `dup2` onto a number that was closed or had `FD_CLOEXEC` waited until there was none, and gave `EBUSY` after 5 s. Case J5c then passed in five runs of five.
But an open number does not show whose it is, so healthy calls waited too. Beside 16 threads that upgraded files, three of five copies onto the program's own descriptors failed after 5 s. Without the change, all of 1,139 succeeded, each within 28 ms.
Holding new upgrades back for a waiting `dup2` would make every thread wait for one volume's outage. A mark on each such number would still miss the moment between `open`'s return and the mark. We kept neither.

## J6: a mount that the table lacks

This is no bug of its own. Case J6 hides `/proc/self/mountinfo` from a process under the library, and compares 1,000 seeded steps with tmpfs. No result differs.
Such a process's calls are those of the bare mount, with its known issues. It has no exit guard there, so [each of its changes is committed before it returns](rl10-no-exit-guard.md).
