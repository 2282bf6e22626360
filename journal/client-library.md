# The client library

> - **Problem.** The library must open files quickly, and still agree with the mount.
> - **Options.** Open through the kernel, open a one-time name that the node has resolved (a
>   "ticket"), or hand out a placeholder descriptor.
> - **Decision.** The placeholder was two to three times faster flat out, but the ticket was kept
>   because raw system calls fail on a placeholder. Lazy descriptors have since reversed that
>   decision.

Figures are from Linux 7.3 on a 32-core virtual machine. Where a load is given, others were using
the machine, and only figures of the same round can be compared.

## Opens: a real descriptor costs five round trips

Most mailboxes are cold, so a delivery opens and closes. R15 wants the descriptor to work for raw
system calls, and only the kernel can make such a one. Against a FUSE daemon that polls and does
nothing, on a quiet machine, two runs:

| open and close | requests waited for | p50, µs | p99, µs |
| --- | --- | --- | --- |
| a path of three components | 9 | 168; 140 | 244; 274 |
| one name in the top directory | 5 | 79; 81 | 136; 179 |
| one name in a directory whose attributes are cached | 4 | 64; 65 | 111; 117 |

Nearly all of a request is putting the caller to sleep and waking it. Three ways were built:

- **Kernel.** Open as usual, and prove the descriptor to the node with one more request.
- **Ticket.** The node walks the path, and the kernel opens a one-shot name in the top directory
  that leads to the same inode: five requests at any depth. The kernel still judges the open.
- **Placeholder.** The node holds the file, and the program gets an `O_PATH` descriptor of
  `/dev/null`. No request at all. It was built only far enough to run the benchmark, without
  offsets or releases, so its figures are a bound.

All three are in 8d3aed0, chosen by `EMBERFS_OPEN`. With `emberfs bench mail`, journals on tmpfs,
three rounds at a load of about 100, 85 and 65:

| | append at 1,667/s, p50 µs | append flat out, a second | Maildir flat out, a second |
| --- | --- | --- | --- |
| floor | 26; 23; 23 | | |
| kernel | 2,094; 1,751; 1,063 | 5,228; 9,226; 4,753 | 2,310; 3,052; 2,009 |
| ticket | 1,667; 1,182; 904 | 4,612; 9,564; 14,855 | 1,396; 2,969; 3,957 |
| placeholder | 420; 380; 66 | 12,218; 14,906; 27,067 | 3,773; 5,322; 6,263 |

The placeholder wins every round, and is the only one that could come within six times the floor.
**We kept the ticket, and miss that target.** On a placeholder every call that goes around the
library fails: raw system calls, as rustix and liburing make, and whatever the C library does
inside itself. It would have to be made real before `fork`, `dup`, `mmap`, `setuid` and some
hundred other functions, and that can fail long after the open succeeded.

These noisy rounds do not separate ticket from kernel flat out. The ticket stays for its latency,
and because its cost does not grow with depth. It is no sure gain for a short path: one process
opening and closing a file two deep, on a saturated machine, took 60 to 62 µs by ticket and 52 to 54
without the library.

Directories get no ticket, since the kernel would move their one cached name to the top, and break
`getcwd`. So a Maildir delivery, which opens `new` to sync it, still pays for a whole walk.

Considered and not built:

- *Real descriptors, bound late and reused.* No request either, and raw calls work. But nothing
  tells a process whether it holds the last reference, so after a raw `dup` a reused descriptor
  would write to the wrong file, in silence.
- *The same without reuse*: the node opens blank files ahead of time and passes them in batches.
  This keeps R15 and takes the requests off the caller's path. It was built later, for files that are
  written: [blanks.md](blanks.md).
- *`O_TMPFILE` in a hidden directory with cached attributes*: three requests, for writers only. A
  descriptor of that directory would be a way out of a `chroot`, so it needs a mount of its own.
- *No flush on close* saves one, but a close would no longer drop the process's locks.

## Appends wait; other writes do not

A write at an offset takes its range with one `lseek`, which is atomic and does not reach the
daemon, and returns once it is in the log: 1.1 µs for a `pwrite` of 4 KiB, at best.

After an append the offset must be the file's end, which only the node knows. Guessing it would be
wrong whenever there is a second appender, so an append waits for the node to place it, though not
for the commit. Guessing was not built.

The first write on a descriptor waits too. Its success shows that the handle is bound and not
fenced, so no flag in shared memory has to say so.

## Who is calling

What the kernel can be asked about another process, in µs at p50, back to back and after a sleep:

| | hot | cold | tells |
| --- | --- | --- | --- |
| `PIDFD_GET_INFO` | 0.38 | 0.54 | users and groups, but not the supplementary ones |
| `capget` | 0.20 | 0.31 | capabilities |
| `statx` of `/proc/PID/root` | 1.10 | 1.69 | root directory, and so mount namespace |
| reading `/proc/PID/status` | 3.48 | 5.02 | all but the root directory, and the umask |

Groups do not matter to root, and a process without capabilities cannot change them. So the status
is read only for those in between, like Dovecot's `lmtp`, and for a call that needs the umask.
Whether the mount can be reached at all is left to the kernel: the process looks a name up in it.

Some kernels take a lock for these files that `execve` holds while it closes descriptors, which
would deadlock the core. On this one, none of them blocked during that close. No other was tried.

## The log is a named file

A sealed memfd cannot be truncated, but it dies with its holders. A process can log a write after
its daemon has died, and then make a raw call to the next daemon, which must already know to fence
it. So logs are files in the runtime directory, and the node catches the `SIGBUS` of a truncated
one. A lost write also fails other processes' fsyncs of its file, so each record carries a keyed
hash that the node gave out: otherwise anyone could spoil any file by leaving a forged record.

Nothing is resumed. A channel whose daemon is gone is closed, the call goes to the kernel, and the
next gets a new channel.

## Never wait for a lock

The node drains the logs before any call from the mount, so the kernel is always a correct way to
make a call. The library therefore only *tries* its locks. That one rule covers signal handlers,
`longjmp`, cancelled threads and a full log, with no thread-local state. Its memory is wiped in a
forked child and its logs are not inherited, which covers `fork` with no handler.

## What we got wrong

- The table held the first eight mounts of the *machine*. With several clusters running, later ones
  went through the kernel, correctly and in silence. Tests now assert that the kernel was not asked.
- Permits were copied to the board every half millisecond. Then the engine came to count on a
  withdrawal taking effect by the next turn. Reading its contract found that, and no test did.
- A ticket that failed was retried by the real path. But FUSE truncates a running program *before*
  it says `ETXTBSY`, so the program died and the retry succeeded. pjdfstest caught it. (The mount
  no longer truncates first: see [attacks.md](checks/attacks.md).)
- The kernel needs a `stat` to learn that a directory has moved, and the library was taking them
  all. The random comparison with a local file system caught that.
- A blocking lock is first tried through the log. A signal that came during the try was handled, and
  the kernel's wait that followed was then never interrupted. A run of the POSIX scenarios hung on
  it. Signals are now held during the try.
