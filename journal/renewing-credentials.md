# Renewing credentials

## The problem

R16 lets a raw change of groups, capabilities, root or mounts go unnoticed for 10 ms. At normal load a process delivers every 24 ms, so two
opens in three read `/proc`, at 36 to 47 µs each. That was a quarter of the engine's work during a slow delivery. It also took five
descriptors for each process, and 10,000 processes that poll once a second would have spent 0.4 of a core on it.

## The options

| | verdict |
| --- | --- |
| Keep a reading for a second | It took 15 to 30% off the median, and widens R16 a hundred times. No. |
| Read only when a decision rests on a group | Every path also rests on the root and the mounts. No. |
| A thread that reads ahead for active processes | Forty processes would cost 17% of a core, whether or not they call. Built [later](round-trips.md), for busy ones only. |
| **Renew the reading of a process that cannot have changed** | Chosen. |

A process is *plain* if it has one user other than root, one group, and no permitted capability. The kernel refuses it `setgroups`, `chroot`, `setns`
and a new mount namespace, unless it first enters a new user namespace, from which it cannot return. So the node compares its ids, user namespace,
root and mount table, and keeps the rest of the last full reading. The first two come from the pidfd. Processes with the same namespace and root share
one mount table, which is polled under a lock because a poll consumes its event.

## A wrong guess

The first design did not look at the root of a plain process. But a privileged thread, or a process made with `CLONE_FS`, shares that root and can change
it, which is how some sandboxes are built. That look is about half of what a renewal costs.
`a_chroot_by_a_privileged_thread_binds_a_plain_process_after_10_ms` guards it.

## Figures

With 10,000 plain processes that each called once a second, so that every call found cold caches, the system calls of a check took about 10 µs.
That is from a profile on a busy machine. Any other process still gets the full reading, as does a create whose umask the library does not know.

## What it costs

A renewal does not read the exec cookie. So a log that a plain process has smuggled across `exec` keeps the rights that it had. It gains none,
since new ids need a full reading.
