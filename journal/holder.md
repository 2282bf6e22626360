# Who ends the mount of a node that is killed

## The problem

When all three of a node's processes were killed at once, the kernel aborted the connection. A change that had been made gave `ECONNABORTED` (TC5), `fail_stop` programs saw errors (BF6), and watches got no rescan (SH6f).
We had written that no fix was possible. But a toy server showed that a request outlives its reader if another process keeps `/dev/fuse` open, and can then be resent and answered.

It is not a rare case. Under systemd the supervisor's death alone gets the whole service killed.

## The options

| option | result |
| --- | --- |
| Leave the connection in systemd's store of descriptors, for the next supervisor | Not built. systemd answers nothing, so calls hang until the restart, and without limit if an operator has changed that. From Linux 7.4 on, so would every `sync`. It does nothing without systemd. |
| Let the next supervisor take the mount over, with its descriptors | Not built. The dead invalidator alone knew which pages the kernel has. |
| A process that answers `EIO` for as long as the node is down | Not built. It is a service to stop, upgrade and watch, and gives nothing that a disconnected mount lacks: see RL8b below. |
| The gate's holder keeps the connection too, ends the mount as the invalidator would have, and closes it | Chosen |

The holder used to run only without systemd, and now always does. The code that ends a mount is the invalidator's. The holder poisons nothing, since it does not know the open files, and so still denies reads at the gate afterwards.

## What it took

- **It cannot wait for the invalidator's exit.** A killed invalidator may have a thread that waits for a page, whose read the dead daemon had taken. The kernel used to abort that read, and now the holder keeps it alive. So the holder begins when the invalidator's main thread has gone.
- **It needs the invalidator's clone of the device too**, since a request ends with the descriptor through which it was read. systemd kills the invalidator just as that is failing the waiting calls.
- **Only the invalidator can say that it has finished.** At first the holder took an open gate for that. An independent test killed the supervisor, and the others up to 40 ms later, as systemd does. The gate was open by then, so 12 of 15 rounds lost rescans,
  and in 2 of 31 every call hung: the killed invalidator's threads were waiting for their own mount. The invalidator now signals an eventfd. The holder also aborts the connection, since a process that cannot exit would keep it open.
  The threads that raise the rescans no longer share its descriptor, so a holder that is killed among them leaves no call hanging either.
- **A frozen holder would hang calls** after any stop. Its socket to the supervisor is set to raise `SIGCONT`.
- **The next supervisor waits for it**, for up to 3 s, through a lock on the record of mounts. Otherwise the new mount aborts the old one before its rescans. So does a supervisor that ends: at first a call just after its exit could still get the holder's `EIO`, and a test caught that.
- **It must leave the service's control group.** The unit starts it through `systemd-run --scope`. The tests use a stand-in for that command: **it has not run under a real systemd.** If the command fails, the holder starts inside the service, and a kill is then no worse than before.
- `emberfs dev` no longer stands in for systemd's store, which is now needed only if the holder is killed too.

## RL8b needed no process

Sieve skips a filter after `EACCES`, which the sealed directory of a stopped node gave. It defers the message after `ENOTCONN`. So a node that stops now leaves a disconnected mount, as one that fails always did.
It is a new mount, so that the old one's watches still get `IN_UNMOUNT`. The cost is that `df` complains about a stopped node.

## What remains

Whoever kills the holder too gets the kernel's answers (TC5h), and nobody restarts a holder that is killed alone. After a boot the directory is bare until the node's first start (RL8c). The rescans used to stop after a second (SH6g): on four busy cores, 3,921 of 20,000 watches had one.
They now get 5 ms each and a minute in all, and the next supervisor waits as long. So a restart takes a quarter of a second more for each 1,000 watches, which we prefer to a missed event. A reload is not affected.
To avoid that delay, the old mount would have to be detached and not aborted, and its rescans go on beside the new one. We have not tried that.

## Tests

The cases TC5, BF6, SH6f and RL8b were expected failures. BF6 now accepts a program that has been killed before its call. RL8b used to inject `EACCES`, and now injects whatever a real node's mount point gives after a stop. RL8c is its old form.
SH6e and `the_next_supervisor_fails_the_calls…` now kill the holder too, or they would no longer reach the code that they test. `promises/holder.rs` freezes the holder, and checks that it ends.

## Attack

After the fix above, 23 rounds in systemd's order gave all 200 rescans and no hang. So had 16 random orders of freezes, stops and kills, with and without an immediate restart. `doctor`, `status` and `enroll` work beside the disconnected mount.
The independent test ran no mappings, containers or `fail_stop` programs. It judged the edited tests as strict as before. Case SH6h kills the invalidator among its rescans, and failed before that fix.
