# T3. An `EXPUNGE` that succeeded left its message

Found by the review of 3d6dfa5, in its part on outside suites and programs.

**[EX1](ex1-expunge-is-dropped.md) has since explained it. This page has what we knew before.**

## How it showed

In one run of the review, on 3d6dfa5 with Maildir under the library, two messages were still there under their UIDs after `UID EXPUNGE` had answered OK.
Dovecot logged no error, and counted both expunges. One came a second after its node's daemon had restarted, and the other two seconds after a cut of 0.3 s.

## Cause

Unknown. Dovecot first writes a request to its index log, and then removes the file in a sync. It counted the expunges, so the messages did have `\Deleted`, and it is the request that went missing.
That would happen if the write to the log was lost without an error, or if two processes held the log's lock at once. 3d6dfa5 had such bugs around a restart
(P1, P2, E3 and N1), and they are fixed. This is a guess: we have no record that ties T3 to any of them.

A review has since seen it once with those fixes, two seconds after its node's cut had ended, and that run refutes the guess. The request was in the index log. A later sync moved the log's tail past it, and left the file.
So that sync skipped the request, or its `unlink` failed. The run had discarded Dovecot's error messages, and the fault may be Dovecot's own. It did not recur in about 29,000 further IMAP operations under faults.

## Fix

None.

## Test

The audit's plan `x-expunges` now records the answers to `STORE` and `EXPUNGE`, and searches for the message again. Its rule `expunge` fails if any later fetch shows the message, and the self-test plants one.
We also ran ten to fifteen `imap` processes directly, in two or three mailboxes. They appended, changed flags and expunged. No message outlived its expunge in any of these runs.

| clients | file system | expunges | faults |
| --- | --- | --- | --- |
| direct, with random delays before their system calls | tmpfs | 4,649 | 78 kills |
| direct, Maildir, library | 3d6dfa5 | 8,274 | 286 restarts, and cuts of 0.3 s |
| the same | 7a4827d | 3,351 | 137 of those |
| `x-expunges`, Maildir | ad2749f | 913 | 25 |
| `x-expunges`, mdbox | ad2749f | 1,515 | 25 |

It did not show in these runs of 3d6dfa5 either, so the clean runs of later commits prove little.

## Cost

None.

## Attack

There is no fix to attack.
