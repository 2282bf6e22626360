# V21. Over 64 upgrades at once dropped `fcntl` locks

Found by an independent review.

## How it showed

Under the library, 200 threads each locked a file of their own and called `fdopen` together. Another machine then got 136 of the locks, while their holder
wrote and synced without an error. There was no fault.

## Cause

An upgrade is a lookup of a reserved name and then an open. Between the two, the node remembered at most 64 upgrades for a process, and forgot the oldest.
A forgotten one passed for an ordinary open, so the close of its temporary descriptor was a real close, which drops the process's locks on the file.

## Fix

The node forgets none to make room. The list still has a bound: it names only lazy files, each once, and a shard has at most 16,384 of those.
An entry goes when its file is closed or upgraded.

## Test

Case V21 is the review's script. Before the fix it lost 136 of 200 locks.

## Cost

Each lookup and open that a process makes through the mount searches that process's list, which can now be as long as it has lazy files. It is normally empty.

## What remains

For the next daemon, a shard recorded only its latest 1,024 upgrades. By reading, a lock could still be dropped if a thread stalled before its temporary close
while that many others were made, and the daemon then restarted before the close. That [has since been fixed](v22-restart-forgets-an-upgrade.md), up to 1,024 unfinished upgrades.

## Attack

An independent review read how entries join and leave the list, and found nothing. Case V21 passed, as did [the races of V22's attack](v22-upgrade-drops-a-later-lock.md#attack).

A second review tried the limit of 1,024 records, and lost a lock. A seccomp filter held one thread before its temporary close, another process made 1,100 upgrades in half a second, and the daemon was reloaded or killed.
A second thread then locked the same file, and the first thread's close dropped that lock. Another machine got it, while its holder wrote and synced without an error.
The lock held with 900 upgrades, and without the restart. A lock that was taken before the restart was not lost silently.

## Reloads from and to release 0.3

The records got a new form in 0.4, and each release emptied the other's table. A thread could so lose a lock that it took between such a reload and another thread's temporary close.

A daemon now converts the unfinished records of 0.3 (`an_upgrade_that_release_0_3_has_left_unfinished_is_known`). Release 0.3 cannot be taught the reverse.
So at version 2 a process with threads has a file of doubt in the runtime directory for as long as its upgrade lasts, and any next daemon fences it.
At first only a stopping daemon raised that fence, which missed a crash that was followed by a start of 0.3. Each such upgrade now makes and removes a file, and a restart in the middle costs an `EIO` even if the next daemon is new.
The test is `at_version_2_a_crash_during_an_upgrade_fences_a_process_with_threads`. It runs no daemon of 0.3.
