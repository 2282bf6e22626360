# A `fuseblk` mount, for `sync` and `syncfs`

## The problem

Before Linux 7.4 the kernel answers `sync` and `syncfs` on a FUSE mount by itself, so a process without the library can be told that a lost write is safe ([H5](bugs/h5-sync-saves-nothing.md)).
A mount of the type `fuseblk` gets both calls on every kernel. We had refused it because a killed server waited for itself, and then found a cure for that.
The condition for keeping it was that it can neither hang a machine nor break a documented deployment.

## What we ran

Node 1 of a development cluster was mounted on a loop device of 4 KiB, on Linux 7.3. Each row is one run.

| trial | result |
| --- | --- |
| a bare `syncfs` during a cut, after a write through the library | It fails. On a plain mount it succeeds, and the write is lost. |
| a toy server is killed in a mount namespace of its own | It is stuck in its own unmount, 1 time of 1. If it also holds a descriptor of the mount, 0 times of 30. |
| `sync`, while the daemon is frozen | It waits 3.1 s, until the supervisor resumes the daemon. |
| the same with `restart = false` | It was still waiting in `fuse_sync_fs` after 6 s, when we killed it. |
| the same with all three processes frozen | The same |
| a program with the library of 0.5 | It gets no channel, and makes every call through the kernel. |
| `emberfs status` of 0.5 | "not inside an emberfs mount" |
| `findmnt -no SOURCE`, by which the manual finds the runtime directory for a container | It gives the link to the device. |

## The decision

Real nodes keep the plain mount.

- A frozen node holds up every `sync` on the machine, from any container, and nobody can answer in its place. A second reader of the connection would take other requests too, and could give them back only by having all of the daemon's resent.
  The kernel's own timeout aborts the whole connection, and a long wait for a lock would set it off.
- The last unmount waits for the server, in whichever process drops the last reference. The descriptor that cures that for the node makes a plain `umount` fail. It does nothing for a container that ends beside a frozen daemon. We did not run that case.
- Every program with an earlier library, as in a container's image, would silently lose it.
- The node would need a loop device for each mount, and an ended mount keeps its device for as long as any descriptor lasts.

The source could probably keep its name, if the mount were made under another root in which that name is the device. We did not try that, since it changes none of the above.

Linux 7.4 sends the same request for a plain mount that asks for it, and the node does ask. That has only the first of these costs, which NFS has too.
It buys the fix without a device, a new type or a waiting unmount.

## What stays

A node with `faults = true` mounts as `fuseblk` if `EMBERFS_TEST_BLOCK_DEVICE` names a device. The cases H5b to H5f use that to run what Linux 7.4 will switch on, and found [three bugs](bugs/h5-kernel-passes-sync.md).
Each aborts its connection after a minute, so that a failed test cannot hang its machine.
