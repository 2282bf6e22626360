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
3. A process that was fenced earlier is killed at its next payment. It now stops deferring at its first `EIO`, but after an `exec` the library does not know of that.

20,763 confirmed deliveries through reloads, moves, cuts and kills lost nothing, and on a healthy cluster nobody was killed.
