# M5: the gate's flag, and a kill without systemd

## The flag (M5f)

Since Linux 6.5, `sendfile` and `splice` use the page cache in spite of direct I/O, unless the descriptor has `O_DIRECT`. The gate set
that flag with `F_GETFL` and `F_SETFL`. Another thread's `O_APPEND` between the two was undone, and later writes overwrote data.

Some kernels have a repair, which was backported. So the supervisor sends one byte of a pseudo file before it attaches the mount, and
looks at the kind of read that arrives. With the repair the gate sets no flag. The machine of the tests lacks it, so that branch has not been run.

On other kernels:

| option | verdict |
| --- | --- |
| Refuse every transfer in a process with threads. | It fails most servers, although no flag has any effect on a descriptor that only reads. |
| Serve the transfer from fresh pages. | It can then send part of a write. |
| Stop the other threads with `ptrace`. | Their calls would get `EINTR`. |
| Refuse only from a writable descriptor that another thread, the parent or a child can use. | Chosen. |

The error is `EINVAL`, or `EPERM` on a mount with `mappings`. The library's transfers are not affected, nor is a descriptor that has `O_DIRECT` already.
At first a copy in an unrelated process was not seen. The gate now searches every process (case M5fb), which only the first transfer from a writable descriptor in a process of one thread needs.
No search finds a copy that is on its way through a socket. To refuse all writable descriptors would close that too, but would fail every script that sends its own temporary file.

The cost is real: fsx sends from its writable descriptor beside a second thread, and waits for ever if that fails. On the bare mount it now runs without
`sendfile`, and a seeded test with a descriptor for reading takes over that part.

## The kill

A fanotify group allows every call once its last descriptor is closed. So after all three processes were killed, the kernel gave old ends of files,
unless systemd held a copy. We found no object in the kernel that could hold one: a descriptor in flight on its own socket is collected, and a backing
file must be regular. Without a service manager the supervisor now starts a *holder*, an orphan in a session of its own, named `gate-holder`. It sleeps until the
supervisor and the invalidator have ended, denies every call, and ends with the dead mount. Whoever kills that too gets the old behaviour.
