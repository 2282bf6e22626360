# Deferring the commits of links, renames and closes

> - **Problem.** Every link, rename and close waited for a commit, so an IMAP `COPY` took 15 times as long as on ext4, and `cp -r` 14 times.
> - **Options.** A list of programs that sync for themselves. A batch that ends with `syncfs`. A debt that is paid before the process can tell anyone.
> - **Decision.** The debt, under `emberfs exec --defer` and in Dovecot's examples. LMTP gets `mail_fsync = optimized`.

## Why not a list of programs

Those waits protect mail servers that never sync a directory, and tools that never sync. We thought that Dovecot was neither. Tracing 2.3.19 showed otherwise: even with `mail_fsync = always`
it confirms `altmove`, an attachment in another directory, a new keyword, `SUBSCRIBE` and `PUTSCRIPT` without syncing their names. Dropping the waits would lose mail, as the test below shows.

A batch that ends with `syncfs` has three holes. `mv` deletes its source before that fails. A stranger's `syncfs` can take the error. And a server that the batch starts inherits it.
With debts, the removal of the source pays first, and each process pays for itself, so no parent need stay. The variable holds the command's pid, and counts only while that lives.

## The design

| question | choice | why |
| --- | --- | --- |
| Which calls pay? | Every call that the library leaves to the kernel, unless its hook is marked quiet | A forgotten hook then costs a wait, and not mail. |
| Streams and `syslog`? | Their output functions pay before they buffer | No hook sees the C library's own `write`. |
| A close of a local file? | It pays, unless the file was opened for reading and has no lock | `cp` closes a source for each file. `/proc/self/fdinfo` shows an inherited lock too. |
| Several volumes? | One debt at a time. The node declines a change by path to any other volume, and the library pays and asks again. | Only the node knows where a path leads. |
| Threads and signal handlers? | A process with threads defers nothing, nor does a call that has interrupted another | No debt can then arise between a payment and its output. |
| How is it paid? | By a request in the process log, unless a word there shows that the node has seen the commit. If the log has been closed, by unlocking one byte of the exit guard. | An fsync usually clears the word. The guard outlives a reload. At first we used only the guard, but Dovecot had needed no FUSE request until then. |
| What is a lost debt? | Any fence on the process | The exit's check forgives a loss whose error has been given, but that error says nothing of the link. |

We first meant an fsync to end the debt in the library. But a process whose error has been used up can sync a new descriptor with success.

## The proof for Dovecot

Case DF2 runs 18 commands of Dovecot 2.3.19 and of 2.4.1: deliveries in five layouts, `altmove`, attachments and indexes in another volume, keywords, subscriptions and Sieve.
It has one process for each link, rename and sync of each command, 119 and 111 in all. Each is held at its step, one volume loses its replicas, all go on, and the primary is killed.
Nothing that was confirmed was missing, and strace showed no output, and no change through the kernel, after any of the 47 processes' lost names.

With a library that never pays, the same case found a confirmed attachment, keyword and subscription lost, and two messages destroyed by `altmove`.

## The attack

Someone else attacked the first version on real programs.

1. **It lost synced files.** We had claimed that a later change in the debt's volume cannot outlast the debt. But a fence fails only one change. A job linked four files, skipped the one that got `EIO`, and removed the sources of the rest, among them the lost one. A debtor now pays before it sees any `EIO` (case DF3).
2. `psignal`, `shm_unlink`, `msync` and their like told without paying. They are hooked now.
3. A process that was fenced earlier is killed at its next payment. It now stops deferring at its first `EIO`, and the node defers no link or rename for it (case DF4). [Nor a close](bugs/df4-killed-for-a-close-after-exec.md), even after an `exec`. The simulator met this too, as renames that failed long after a fault.

20,763 confirmed deliveries through reloads, moves, cuts and kills lost nothing, and on a healthy cluster nobody was killed.
Real Dovecot then passed the audit's `deferring.plan`, with Maildir and with mdbox. A library that never pays fails it.

## What it gained

These are medians of three alternating rounds, in ms, on tmpfs with nodes 1 ms apart, at the primary. The machine had about three runnable threads for each core,
so all the times are high. The commits are exact counts, which [CI holds](operations.md).

| | before | deferring | commits now |
| --- | --- | --- | --- |
| a delivery | 25 | 18 | 4, from 7 |
| `COPY` of 100 | 485 | 112 | 7 |
| `STORE` on 100 | 202 | 42 | 2 |
| `cp -r` of 200 files | 469 | 168 | 1 |
| `tar x` | 487 | 320 | 1 |
| `rsync` | 1,684 | 882 | about one for each file |

On a disk under the same load, a delivery went from 19 to 17 ms against 4.1 on ext4, a `COPY` from 385 to 129 against 14, and a `STORE` from 167 to 56 against 3.

## What is left

**A delivery waits for four commits, and the target was three.** Three are Dovecot's own syncs, of the message, of `new` and of the list of UIDs. The fourth pays for closing the index's log and cache.
[It turned out to be needed, and the other three can go](one-commit.md). An index in memory would also save that commit, but each delivery would then have to read the mailbox's whole state.

`rsync` still pays for each file, since it reports each through a pipe.

**Away from the primary, deferring gains little**, since a change from another node returns only once it is committed. A delivery there makes 41 remote calls, and 13 of its waits are commits.
We meant to send each path as one request, but a trace showed that this would save at most 7 of those 54 round trips. Most paths need only one lookup.
They need it because the node gives back its lease on the Maildir at each change of the lock file, and then asks for every name again. [Bringing the lease back with the reply](far-deliveries.md) has since saved 19.
