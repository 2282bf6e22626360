# Opening a file without the kernel

> - **Problem.** Opening and closing a real FUSE descriptor put the caller to sleep five times, so a
>   delivery's p99 on tmpfs was about 30 times the floor's.
> - **Options.** Check permissions in the daemon, let the kernel cache attributes briefly, open with
>   `O_TMPFILE`, or keep a pool of descriptors that were opened in advance ("blanks").
> - **Decision.** The pool was built, and cut the p99 from about 1.3 ms to between 0.6 and 1.0 ms.
>   Lazy descriptors have since replaced it, and its code is gone.

**Problem.** Most mailboxes are cold, so a delivery opens and closes. With journals on tmpfs its p99
was 28 to 32 times the floor's, where write and fsync alone were 5 times. A descriptor must be real
(R15), and a ticket and its close put the caller to sleep five times
([client-library.md](client-library.md)). Each costs about 33 µs on our Intel machine and 68 on the
AMD one, nearly all of it halting a virtual processor and waking it.

## Options

The first three were judged from the kernel's source, and not built.

1. *Check permissions in the daemon*, which halves every walk through the mount too. But the kernel
   then checks nothing on a FIFO or a socket, whose opens never reach us, and forgets the sticky bit.
   And a lookup that we deny unhashes the name for everyone, which breaks others' `getcwd`.
2. *Lend the kernel attributes for one tick*, and take them back before any change. The kernel counts
   the tick from when the *caller* runs again. A machine that is paused just then would wake and
   believe a stale size, which promise 4 forbids.
3. *`O_TMPFILE` as the ticket.* We counted on one request. It is three, as the kernel fetches the
   attributes of the directory before and of the file after.
4. *Blanks.* Open descriptors ahead of time, on inodes that stand for nothing, and bind one at `open`.

## How a blank gets to its process

- It waits in the process's socket, not in its table. So it takes no number, no `exec` inherits it,
  and receiving it gives the lowest free number, as `open` must.
- A separate process opens it. A thread of the daemon that is waiting for the mount cannot be killed,
  so a daemon that died then would never be gone, and no successor would start.
- The kernel judges `fchmod` by the owner that it remembers, so a blank is made with the owner of the
  last file opened, and fits only that owner's files. A process that changes users for each delivery
  gets tickets.
- Directories get none: `..` and `getcwd` would be wrong.

## Blanks that can be read

At first only write-only opens got one: a second kernel inode that can be read is a second page cache to
keep true. That left out eight of the nine files that Dovecot opens. But with `O_DIRECT` even `sendfile`
asks the node ([watches.md](watches.md)), so only private mappings have pages. The core raises such a blank's
size once, before its process has it, and tells it of no append: a page could be waiting for the core.

A socket gives its blanks in order, so a process has one sort in stock, the one that it has mostly wanted. A socket
for each sort would serve Dovecot's ninth open too, at a descriptor more in every process. We did not build that, nor
read-only blanks, which `O_TMPFILE` cannot make.

## Should a close skip the kernel too?

`FOPEN_NOFLUSH` removes the last sleep. Both ways are in fdd7605, chosen by `V=n`. On the idle AMD
machine, journals on tmpfs, open + append + fsync + close at 1,667/s, as p50 / p99 in µs:

| | three runs |
| --- | --- |
| the floor | 24 / 54, 24 / 56, 25 / 62 |
| tickets (an earlier run) | 427 / 1,349, 432 / 1,274, 448 / 1,320 |
| blanks | 233 / 632, 240 / 649, 279 / 1,026 |
| blanks, and no request on close | 168 / 395, 173 / 428, 454 / 3,168 |

The 3,168 is probably the slow mode of polling in [waiting.md](waiting.md).

Without the request it is a third faster, and still over six times the floor. But that request is
the only way to hear of a raw `close` of one copy of a descriptor, which must drop the process's
`fcntl` locks, and take the file out of its reach. **We kept the request.**

## The offset after a raw append

The kernel counts it from the size that it knows, and knew of the library's appends only for write-only
blanks. On any other descriptor, two appends of 5 bytes through the library and a raw one of 3 left the
offset at 3. We had filed that with the races that no daemon can mend, but it needs no race, and R15 forbids it.

| who tells the kernel, on a file that stays open | p50 / p99, µs | flat out, a second |
| --- | --- | --- |
| nobody | 45 / 88, 49 / 108 | 57,300; 43,100 |
| the warden, always | 69 / 215, 63 / 179 | 34,700; 27,500 |
| *a few minutes later:* nobody | 45 / 94, 38 / 90 | 52,400; 63,700 |
| the core if nobody here can read the file, and otherwise the warden | 39 / 77, 37 / 76 | 51,000; 59,100 |

That is `scripts/measure tmpfs library:held library:held-flat` on a busy Intel machine, and "nobody" is a build that
is also half an hour older. We kept the last. The core must not wait for a page that is being read, so an append on an
`O_RDWR` descriptor does pay for the warden. The second row is 3edd888.

Our first test for "nobody can read it" was that it is open just once. That was too narrow, and only the AMD machine showed it:
write and fsync on tmpfs had a p99 of 1,070, 1,067 and 428 µs, where it had been about 330. A busy mailbox is open in more processes
than it may have blanks. 1 ms is how long a caller polls without yielding, so we took it that the warden woke behind the caller.
Now the engine counts readers, and callers yield while the warden is needed.

The core also names one page for a whole gibibyte of appends, where it used to leave an empty one in the page
cache for each.

## What we got wrong

- We meant to tell the kernel a blank's size with a `FUSE_NOTIFY_STORE` of no bytes, which does
  nothing on this kernel ([watches.md](watches.md)).
- We thought that making blanks was off the caller's path, and so free. It is on everyone else's: the
  core heard nobody for 13 µs at a time, two dozen times in a row. Giving those wake-ups to a
  courier did not help the p99.
- A reader who had not written it found more: [attacks.md](checks/attacks.md).
