# T1. After a takeover, a Maildir gave one UID to two messages

Found by the review of 3d6dfa5, in its part on outside suites and programs.

## How it showed

A node failed during a delivery. Dovecot on another node then gave the same UID to an appended message, so a client that
removed the apparent duplicate removed the only copy.

## Cause

Dovecot 2.3 records the size and time of `dovecot-uidlist` in its index before it records the new message. After a crash
in between, the next saver finds the list unchanged, does not read it, and takes its UID from the index. The same
happens on tmpfs, but emberfs turns every fault of a node into such a crash.

## Fix

Whenever `NAME.lock` is removed by anyone but its holder, the same record gives `NAME` a new modification time, so the
next holder reads it. That covers the primary's removal of an abandoned lock file, and a process that overrides a lock
file which it did not make, as Dovecot does for a dead holder on its own host. The holder's node says which calls are
the holder's.

The failover drill now also checks that no UID which a fetch has shown ever names a second message.

## Test

`the_guarded_file_gets_a_new_time_whenever_anyone_but_the_holder_removes_its_lock_file` in the engine's
`directed/lock_files.rs`. The review's case, with a real Dovecot, now passes and stays in `make test`.

## Cost

`InSession::CallByHolder` is a new message of version 2. At version 1, a process that overrides the lock file of another
process on its own node is not noticed unless that node is the primary. A lock file that is not in `lock_files` gets
none of this.

## Attack

A second review noted, by reading, that whoever may make and remove `NAME.lock` can now change the modification time
of another user's `NAME`, even in a sticky directory. That holds only for the names in `lock_files`.
