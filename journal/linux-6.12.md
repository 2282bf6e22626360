# Linux 6.12 as the floor

## The problem

A node refused every kernel before 6.16, so no default kernel of Debian, RHEL or Ubuntu LTS could run one. The only reason was `SO_PASSRIGHTS`.
Without it any user can put a descriptor in the queue of one of the node's sockets. The thread that reads that message, or closes the socket, may drop the file's last reference,
and waits for as long as the user likes ([O15](bugs/o15-user-freezes-http.md)). There are 22 such sockets: each shard's for channels and for wake-ups, and those for turns, events, the daemon and the supervisor.

## The options

| option | why not |
| --- | --- |
| Open the sockets only to a trusted group | It needs a setting, and that group can still stall the node. |
| The library listens, and the node connects with its reading side shut | It is a second handshake, since release 0.5's library must still be served. It does nothing for the admin sockets. |
| Wake-ups through a pipe | A `splice` into the pipe holds its mutex while it waits for the source, and even a read without blocking takes that mutex. |
| Close in a thread that is exiting, where TCP does not linger | The release of a pipe takes the same mutex, and nothing interrupts that wait. |
| Receive the descriptors, and close them in spare threads | Any number of threads can be used up. `close` also waits for the server of a FUSE file. |
| Wake-ups over UDP | A process in a container would get a socket in the host's network. |
| **Peek before reading, leave the last close to the kernel, and wake over netlink** | Chosen. No protocol changes, so every library works. |

These were judged from the sources of 6.12.124, and only the last was built.

## The design

- **A stream** is read only as far as a peek has shown no descriptor. A descriptor ends the connection. Urgent data is kept inline, since a read would otherwise discard a message that the peek had passed over.
- **The last close** of a socket that may hold one is never ours. A second socket holds a reference to it and to itself, in its own queue. Once we have closed both, the collector of Unix sockets finds the cycle,
  and a kernel thread does the closing. That holds for a daemon that is killed, too. A connection whose queue is empty after `shutdown` is closed in the usual way.
  The user can make that kernel thread wait, but could do so without us.
- **Wake-ups** cannot work that way, since one socket serves all of a shard's processes, and a datagram that is never read blocks those behind it. Netlink refuses descriptors on every kernel, and fails a send once
  the receiver is gone, which is how a library learns that its daemon has ended. The sockets are in a network namespace of their own. Otherwise a user could take a dead daemon's address.

From 6.16 on none of this runs, and the sockets refuse descriptors as before.

One window is left. A connection gets its anchor in the system call after `accept`. If the daemon is killed between the two, and that connection holds a descriptor whose release waits even at an exit,
the daemon's exit waits with it. Closing the window would take a process that only accepts.

## Probes

`check_kernel` tries `PIDFD_THREAD`, and that each pidfd has an inode. The mount and `doctor` check the version of FUSE that brought its resend. All three came with 6.9, but nothing before 6.12 has been run.

| missing on 6.12 | what happens |
| --- | --- |
| `PIDFD_GET_INFO` | Each of the library's calls on a path reads `/proc`, which costs Dovecot about a sixth of its rate. `doctor` warns. |
| Connectable file handles ([VL3b](bugs/vl3-watch-below-a-removed-directory.md)) | The notifier learns a dentry's parent from a fanotify event, which costs the watch one more `IN_ATTRIB`. |
| fanotify's choice of error | The gate gives `EPERM` in place of `EIO`. |

## What was run

`as_oldest_kernel.py` hides the three newer features behind a seccomp filter, so that `make test` covers these paths on any kernel. Under it all 284 of the library's tests passed, and so did a process that kept release 0.5's library through an upgrade.

Dovecot's deliveries a second, with two clients under the library, alternately. Both sides had the filter, and three cores of a machine whose load was over 100. So only the ratio means anything.

| | | | |
| --- | --- | --- | --- |
| with `PIDFD_GET_INFO` | 209 | 164 | 164 |
| without | 168 | 137 | 135 |

A later trial hid only that call, with the release build and four clients on tmpfs: 336, 323 and 456 with it, and 306, 388 and 338 without. The means differ by 7%, which is less than the noise.

`scripts/with-oldest-kernel` boots Debian's 6.12.124. We had only QEMU's emulation, on that same busy machine.

| on the real kernel | result |
| --- | --- |
| `doctor`, and the test that sends lingering sockets to a node, freezes it and kills it | Both passed. |
| 60 of the library's tests | 58 passed. Two need mappings, and had shared a cluster without them. The script now gives each test a process. The rest were not reached. |
| `emberfs check`, on three emulated cores in real time | **No verdict.** Nothing was lost or misread in 587 calls. But 14 took over 5 s, 84 failed far from any fault, and the run broke off before reading everything back. We blame the emulation, and have not shown that. |
| The same with a clock that counts instructions | It took minutes for each second, and was stopped after three faults. |

## A slower clock

Counting instructions confines QEMU to one thread. The script now lets all processors run, and tells the guest that the host's counter ticks ten times as fast as it does.
The guest's time then passes ten times slower, so emulated programs can keep their time limits. That needs idle cores.

| on the real kernel | result |
| --- | --- |
| `emberfs check` with a kill, a freeze, a power loss, an empty disk, a cut and moves: three cores, ten times slower | **Every promise held**, in 8,148 calls. The longest wait was 4.2 s. |
| Two more runs, nine times slower: an old disk, a blackout, a deaf and a mute node; a slow and a hung disk, a cut link and damaged journals | Every promise held, in 6,316 and 14,551 calls. |
| All kinds of fault, with about half a core, eight times slower | The guest's load was 28, and the run broke off in a move. One call took 7.3 s, and four failed far from any fault. Nothing was lost or misread in 644 calls. |
| The library's tests | 185 of 285 passed. Two of those had first failed with the real clock on starved cores. One failed, and was not run again: it mounts on `/mnt`, which the guest then lacked. The other 99 did not finish in the time that we had, among them most of the heavy ones. |

The other eight kinds of fault are unchecked on the real 6.12. Run the script with `ACCEL=kvm` on a machine where that works.

## The attack

Another reviewer sent 1,680 descriptors to all the sockets as an ordinary user, with the newer features hidden: as the first byte, within a request, after one, and as urgent data. None leaked, and `status` took 0.02 s.
With a lingering socket in a paused daemon's backlog, a killed daemon was replaced in 0.57 s, against 0.05 s without. The linger was 2 s, and we do not know what the half second went on.

By reading, it found two ways in which a user can still cost the node time. With about 1,000 connections open, each `accept` may wait for one run of the collector, which closes nothing itself.
And while a user keeps the kernel's closing thread waiting, the connections of a killed daemon stay open. Their clients then wait for their own time limits, and a subscriber of `events.sock` for the user.
