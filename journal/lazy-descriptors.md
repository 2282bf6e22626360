# Lazy descriptors

**Problem.** Every descriptor was a real FUSE descriptor, so a Dovecot delivery made 46 FUSE requests
even under the library, and ran at 0.44 of local ext4.
**Options.** Real descriptors that are opened ahead of time ([blanks.md](blanks.md)), or placeholders
that become real only when the kernel must know the file.
**Decision.** Placeholders (R15), and a cheaper check of credentials (R16). A steady delivery now makes
no FUSE request, which `mail/steady` checks.

## How we knew

A trace of Dovecot showed about 70 file calls in a delivery, mostly opens and stats. Pre-opened
descriptors covered only some opens for writing, and every `close` still cost a request. A throwaway
prototype that ignored `exec`, threads and restarts reached 0.89 of ext4. Its profile showed that
reading `/proc` for each call was then a third of the core thread.

The choices below were made by reasoning about the kernel's behaviour, not by measuring alternatives.

## What a placeholder is

It must make every raw system call fail. A copy of `/dev/null` would swallow writes. An epoll descriptor
refuses I/O, but `flock` on it succeeds. `O_PATH` refuses everything, but `/proc/self/fd/N` opens its
file again, so that file must be one that cannot be opened. An `O_PATH` descriptor of a symbolic link
meets all of this, and costs one `dup`.

## How an upgrade finds its file

The library opens a reserved name that holds the file's random id. The node answers the lookup with the
file, and answers the open that follows from the same thread with the handle that the engine already
has. So locks and fences need no translation, and the table of aliases is gone.

The kernel checks permission on that open, which fails after `setuid` or `chmod`. We considered three
ways around that:

- Showing the kernel a false mode. Its inode is shared, so another user's check could see it.
- A helper process that opens files as root. That is the process that we wanted to delete.
- *Creating* the name in a pseudo directory. The kernel checks nothing on a file that it takes to be new.

We took the third, but only as a fallback: the kernel accepts the size in a reply to a create even if it
knows a newer one.

A directory cannot be found under a second name at all, since the kernel moves it there and breaks
`getcwd` for everyone. So the node works out the directory's present path from its handle, and the
library opens that. For the same reason the ring renames or removes a directory only if a Bloom filter
says that the kernel has never been shown it.

## Telling that a number has been reused

The library used to tag each descriptor with `F_SETSIG`, and so could lose a program's own signal. The
tag was never needed. A number is reused only after a `close`, the kernel tells the node of every close,
and the node then refuses the old id. A placeholder is checked with one `F_GETFL`.

## Waiting for a lock

A wait must end when a signal comes, unless its handler has `SA_RESTART`, and it must notice a dead
daemon. A futex with a time limit loses a signal that arrives just as the limit runs out. Blocking
signals and polling for them sends a process's signal to another thread. `ppoll` ignores `SA_RESTART`.
So the wait has no limit, and is a `futex_waitv` on two words: the reply, and a robust mutex that the
daemon holds for as long as it lives.

## What we left out

The prototype did not wait for appends. That would save one round trip in three for open, append, fsync,
close, but the library would then not know its own offset, and other processes could not cache the file's
size. On an idle machine with 8 cores that load ran at 0.95 of ext4 in a 5 s run, with a fifth of the
processors idle and a median of 2.9 ms, which is far more than round trips explain. So we did not build it.

## What we got wrong

- We assumed that all threads share their descriptors. The test harness has one that does not, and its
  calls made the library forget the other threads' files. Such a thread is now left to the kernel.
- We assumed that `access` could be left to the kernel when real and effective users differ. Dovecot
  makes just that call in every Maildir delivery, which cost nine FUSE requests.
- Serving `sendfile` as a read removed an `fstat` that had hidden an older fault: an append through the mount
  was answered before the kernel knew where it had ended.
