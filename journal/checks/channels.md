# An attack on channels, and on the upgrade from 0.3's library

An independent review attacked the [rewritten channels](../idle-processes.md), by reading and then on three real nodes. The machine was busy.

## Open directories did not survive an upgrade

The handshake turned 0.3's library away, and this library turned a daemon of 0.3 away. Such a process was expected to use the mount. Its files did. But a lazy
directory becomes real only by asking for its path through a channel, so every call on one gave `EIO` for the rest of the process's life.

Processes held lazy files and directories, an unlinked file, both kinds of lock and a stream of logged writes. The real release 0.3 was then upgraded node by
node as its runbook says, and rolled back. Dovecot took LMTP and IMAP for six users meanwhile, under the example's `fail_stop`.

| | 0.3 to 0.3, the control | before | after |
| --- | --- | --- | --- |
| calls on open directories that failed | 0 of 24 | 24 of 24 | 0 of 24 |
| writes or locks lost | 0 | 0 | 0 |
| still served by the library | yes | no | yes |
| Dovecot, one run each | | a worker was killed in `LIST` | no error |

| option | verdict |
| --- | --- |
| Tell operators to stop the mail software first | The runbook of 0.3 says that it keeps running. |
| Let a directory be upgraded without a channel | The library that is already running cannot be changed. |
| A second socket for the new handshake | A policy that denies a confined process `channel.sock` would no longer hold. |
| **Send 0.3's handshake, and then the doorbell in a second message** | Chosen. The node need not know which library it has. |

A new library hangs up after the second message. For an old one, a relay thread turns each byte on the connection into a bell. Two things would have gone wrong.

- The old library takes the end of its connection for the daemon's death, and repeats an untaken change through the mount. So the node never hangs up on it.
  With no descriptor to spare, it refuses that library at the start.
- The old library does not copy its record again if the tail moves. So its log never skips to the start of the ring.

## Running out of descriptors

The library keeps its socket at a high number, and reconnecting had come to need two of those at once. So a process that had once used all its numbers lost its
directories at a reload, although it had closed others since. It needs one again. With fewer than three numbers free, they still fail until it closes some (L17).

## What held

Each of these ran with both ends new, with 0.3's library and supervisor around the new daemon, and with the new library on 0.3.

| attack | result |
| --- | --- |
| A write 0 to 4 ms or 2 s after the last, then a read by another process, alone and beside 70 writers | None of 11,000 reads was stale. |
| A lock's holder and its waiter are killed together | Free at once on another node, with the holder's write, 75 of 75 times. |
| 40 `exec`s in a row | The `fcntl` lock stayed, and the `flock` of a close-on-exec descriptor went. |
| The daemon is killed with a logged write, also just after the intent file was made anew | The writer was fenced, and an idle process was not. |
| A raw drop of groups, user, capabilities or root directory | Denied after 11 ms, 60 of 60 times. |

A node short of descriptors and a lock wait that another thread's `exec` ends were only read, since each has a test. Y7 remains.
