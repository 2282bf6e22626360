# The three commits of a Dovecot delivery

**Problem.** A Dovecot delivery waits for three commits. Are all three needed?
**Options.** Return early from some fsyncs; change Dovecot's settings; or keep all three.
**Decision.** Keep them. Each is an fsync that Dovecot asked for, so promise 1 requires it, and local ext4 waits
for the same three (four with mdbox).

## What Dovecot does

From `strace` of Dovecot 2.3.19's LMTP server with the example configuration:

| | Maildir | mdbox |
| --- | --- | --- |
| 1 | `fsync` of the message in `tmp` | `fdatasync` of the message's file |
| 2 | `fdatasync` of `new`, after the rename | `fdatasync` of the map's log, after the rename |
| 3 | `fdatasync` of `dovecot-uidlist` | `fdatasync` of the mailbox's log |
| 4 | | `fdatasync` of the mailbox's directory, which has not changed and so costs us nothing |

The first two only put things in order: the message must be durable before its name, and the name before
the index. A volume commits in order anyway, so on emberfs the last fsync alone would make the delivery safe.

## Why the first two stay

- **Return from fsync at once, and hold back the process's next network write** (external synchrony, from
  "Rethink the Sync", OSDI 2006). A sender would see no difference. But promise 1 is about the moment that fsync
  returns, and the library cannot see every way in which a process might tell the world. Rejected.
- **`mail_fsync = never`.** It removes all three, so accepted mail could be lost. Dovecot has no setting that keeps
  only the last.
- **Leave out `mail_log`**, which makes a Maildir delivery assign its UID. Without it, Dovecot can overlook a
  message after a crash ([mail.md](mail.md)).

## On a node that is not the primary

There, every change waits for its commit, and not only an fsync: creating the lock file, taking a lock,
renaming. That is what lets the process carry on through a takeover without an error. With every journal flush
slowed to 20 ms and one client, the time for an operation counts the flushes that it waits for:

| flushes, at 78a327f | on the primary | on another node |
| --- | --- | --- |
| LMTP delivery, Maildir | 6.2 | 15.4 |
| LMTP delivery, mdbox | 5.2 | 13.7 |
| IMAP command, Maildir | 1.9 | 17.0 |
| IMAP command, mdbox | 1.8 | 8.6 |

On the primary a commit can cost two flushes, because an earlier record has already started one.

Answering a remote change before it commits would remove the difference. But a primary that died would then take
answered changes with it, and their processes, on healthy nodes, would have to be fenced. We kept the
smooth takeover. The example configuration sends each user to their primary.
