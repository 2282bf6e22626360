# A benchmark of a server's whole load

**The problem.** `bench mail` makes one kind of call, as root, in one volume. Its p99 was at the floor, while a server's real
mix gave 8 ms against ext4's 3. Nothing in the tree could show that.

**The load.** Deutsche Telekom's published peak is 835,000 NFS operations a second for 39 million accounts, with 107,700 writes
and 65,700 reads. For the 1,125,000 mailboxes of a server that has survived the loss of a site, that is 24,000 calls, 3,100
writes and 1,900 reads. Counting each write as fsynced is an assumption, and so is the division of the other calls.
The sizes are Yandex's: a tenth of the messages average 400 KB.

| a second | action | calls, without closes |
| ---: | --- | ---: |
| 3,100 | append 1 to 8 KB to a mailbox's log, and fsync | 9,300 |
| 1,900 | read a message, or the log's last entry | 3,800 |
| 2,600 | poll: three `stat` | 7,800 |
| 200, and 700 in one second of five | deliver to the Maildir | 1,200 |
| 300; 400; 300 | list; rename; remove | 1,900 |

**Choices.**

- Each of 64 processes does every action, on mailboxes of its own. Separate processes for reads could not know what the right
  answer is. The price is that a write can queue behind its own process's slow delivery, on any file system.
- Waits count from when a write was due, and so include waking its process. Spinning until then would take 1.8 cores.
- The open and the close around the timed write are outside the clock, but a slow one makes the next arrival late.
- The processes give up root after they start, as Dovecot's do.

`scripts/scorecard` runs it beside ext4, the floor and Dovecot.
