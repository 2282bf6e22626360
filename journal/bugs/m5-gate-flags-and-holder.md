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

## Every writable source is refused (M5f, M5s)

The review of the known issues at 1156deb3 rejected what remained as a limit. The search could not see a copy in a socket or in another pid namespace, and took 250 ms beside 3,000 processes (M5s).
The gate now never sets the flags of a writable descriptor, and the search is deleted. It also checks the access mode on its own copy, since the caller's number can be given to another open file meanwhile.

A program of one thread that sends or copies from a file that it has open for writing now gets `EINVAL` on the bare mount, as one with threads did. `cp` and `cat` open their source read-only.
fsx copies from its writable descriptor, so on the bare mount `copies_within_a_file_follow_random_writes_and_truncations` takes over that part.

`the_gate_leaves_alone_the_flags_of_a_descriptor_whose_copy_is_in_a_socket` fails without the fix. It ran on Linux 7.3, which also needs the flag.

The refusal narrows a promise, so it is among the known issues as BM5.
