# LI2r, J5, J6. Three suspected bugs of the library

All three were found by reading. Two are real, and stay open.

## LI2r: a handler runs inside a transfer

Case LI2r has a pipe raise `SIGIO` as it gets the data. The handler sets the source's offset to 0, and the library then sets it to 4. The bare mount leaves it at 0.
The library's write can wait without limit, so signals are open during it, and the handler runs before the offset is advanced. No fix was built.

| option | why not |
| --- | --- |
| Leave the call to the kernel. | It refuses a writable source (BM5). |
| Hold signals back, and look for them, as a wait for a lock does. | With threads, the kernel gives the signal to another thread, and the transfer is never interrupted. |
| Write without waiting, and wait in `ppoll`. | Named pipes and terminals have no such write. And `ppoll` does not say whether the handler had `SA_RESTART`. |

The design to try has the kernel advance the offset: upgrade the source, and let the call through if it is read-only. That leaves only writable sources, until BM5 is fixed.

## J5: the library's numbers

Case J5 polls eight numbers that the program has not opened, and four pass for open. The [race with `dup2`](library-descriptor-numbers.md#what-remains) was not run, and no fix was built.
The hooks of `poll`, `select` and `posix_spawn` could treat the library's numbers as closed, though `poll` would need a copy of its array.
The race needs a lock that `dup2` shares with every short-lived descriptor of the library. Raw system calls will see those numbers for as long as it has any descriptor.

## J6: a mount that the table lacks

This is no bug of its own. Case J6 hides `/proc/self/mountinfo` from a process under the library, and compares 1,000 seeded steps with tmpfs. No result differs.
Such a process's calls are those of the bare mount, with its known issues. It has no exit guard there, so [each of its changes is committed before it returns](rl10-no-exit-guard.md).
