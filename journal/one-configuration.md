# One configuration of the mount

## The problem

Release 0.3 served a mount in whatever way the machine allowed: without the gate, through `fusermount3`, on kernels
that cannot resend requests, and to callers that have no id in the node's pid namespace. Each mode had its own repairs,
and eight rows of the known issues existed only in these modes. Two of the rows let somebody open a file by an old mode.

## The options

| option | result |
| --- | --- |
| Repair each mode. | This cannot be finished. Without the gate, no code of ours runs between a pause and a `sendfile`. Callers outside the namespace all have the thread id 0, so they cannot be told apart or fenced. |
| Require the first pid namespace, so that every caller has an id. | It is exact, but `make run` in a container and the audit, whose servers are pid namespaces, would stop working. |
| Require Linux 6.9 and two capabilities, and refuse a caller that has no id. | Chosen. |

A node, `emberfs dev` and `emberfs doctor` share one check (`io/host`). A caller without an id gets `EACCES`, or `EPERM`
for a read, since fanotify cannot give `EACCES`. It may still close files, and call `statfs`.

## A borrowed user id

overlayfs and the NFS server make requests under an id that their thread does not show. The daemon used to take the
kernel's word for those, unless it remembered that the kernel might have an old mode. A restart or a last close lost that
memory. Such a caller is now always judged by the request's user and group. Its other groups are unknown, so it needs
both the group's bits and the others': otherwise mode 604 would admit a member of the group. This needs no state.

## What it cost

- Commit dc6e0990 deleted the modes, with the poisoning of sizes at a deadline, the files spared from it, the records of changes
  under way on old kernels, and the guesses about directories' owners.
- `emberfs dev` needs root.
- Through an overlay or NFS, access that rests on a supplementary group or a capability is refused, except for root.
- The invalidator's protocol keeps five retired variants, because variants keep their places.

## The check

A cluster of 0.3 with an open, mapped file was reloaded into this build, node by node, and then back. After each step
`pread`, `sendfile`, `copy_file_range` and the mapping showed another node's latest write. That was done once, by hand.
