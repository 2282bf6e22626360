# A program's descriptor number collided with the library's

## How it showed

Under the library, bash's `exec 512>>log; echo line >&512` wrote nothing. The library keeps a template, a spare, a socket for each channel and a pseudo file, from number 512 on.
bash asks `F_GETFD` before a redirection. It took an open descriptor with `FD_CLOEXEC` for one of its own, saved it, and put it back after the `exec`.

## Options

| option | verdict |
| --- | --- |
| A higher first number | Not built. Every number below the limit is one that some program may pick. |
| Numbers above `RLIMIT_NOFILE` | Not built. The limit would have to be raised for a moment, which other threads can see, and which is impossible at the hard limit. The kernel's table would also grow to the limit, and each `fork` copies it. |
| Move away whenever a call names the number | Not built. A loop that closes every number would chase our descriptors to the limit, and each move of the pseudo file is a request to the node. |
| Answer `EBADF`, and move only when the number is asked for | Built, in `client/src/hidden.rs`. |

## Design

To the program, our numbers are free. A hooked call that names one gets `EBADF`. `dup2`, `dup3` and `F_DUPFD` get the number after our descriptor has moved, also through `syscall()`. `close_range` and `closefrom` leave ours out.
If no number is left to move to, the library upgrades every lazy file and gives its descriptor up. The file actions of `posix_spawn` need nothing, since they run in the child, where `exec` closes ours.

A move could let the doorbell ring on the program's new descriptor. So one mutex covers the use and the move, and its holder makes only calls that do not wait.

## Cost

Each doorbell and each new placeholder takes that mutex, and so two more `sigprocmask` calls. [The locks of lazy files](../lazy-file-locks.md#cost) has the timings, which include this.

## What remains

- Raw system calls and `/proc/self/fd` still show our descriptors. If a raw call closes or replaces one, the library notices by its inode.
- `open` passes over our numbers, and a process has that many fewer descriptors.
- The library opens short-lived descriptors at the lowest free number, with signals blocked. Another thread's `dup2` onto a free number can race with those, as it can with any `open` inside the C library.

## Tests

`testing/system/tests/library/numbers.rs`.
