# What limits Dovecot's IMAP mix

> - **Problem.** With 32 clients the IMAP mix ran at 0.74 to 0.93 of ext4. The target is 1.2.
> - **Finding.** The benchmark measured Dovecot's master, which starts one process at a time. That hid a larger gap.
> - **Decision.** The example keeps its login processes, and has spare `imap` processes. Logins are faster on any file system, and ext4 gains more than emberfs. **The target is missed.**

Three nodes and the load shared eight cores of a busy virtual machine. Polling engine threads took three or four of them. The programs were release builds of 7ee82d75, with journals on tmpfs unless stated.

## The wrong guess

We expected round trips to be the limit. But local tmpfs ran no faster than ext4: 2,583 and 2,570 commands a second, which is 99 logins. By default each login starts an `imap-login`
and an `imap` process, and the master waits until one has accepted its connection before it starts the next. Loading the library adds 0.6 to 0.75 ms to each start.
So preloading it cost 9 to 15% **with the mail on local tmpfs**.

| 8 clients in one volume, three alternating runs of 2 s | commands a second | p99, ms |
| --- | --- | --- |
| Dovecot's defaults | 2,071; 1,901; 1,741 | 71; 75; 83 |
| `imap-login` with `service_count = 0` | 2,724; 2,237; 2,021 | 31; 26; 29 |
| and `imap` with `process_min_avail = 4`, as shipped | 2,003; 2,175; 1,969 | 21; 20; 21 |
| that configuration on ext4 | 5,069; 4,101; 4,372 | 6; 8; 9 |

Spare processes gained no rate there, since the cores were full, and in one pair they lost a quarter. They are kept for the tail, and because they hide the library's start:
on local tmpfs it cost 26% without them and 5% with them, in one run each.

| one run each, in 32 volumes | tmpfs | ext4 | emberfs |
| --- | --- | --- | --- |
| 32 clients: Dovecot's defaults | 2,763 | 2,672 | 1,804 |
| `imap-login` with `service_count = 0` | 6,414 | 4,189 | 2,367 |
| and `imap` with `service_count = 100` | 16,048 | 3,279 | 2,603 |
| 8 clients: `imap-login` with `service_count = 0` | 7,163 | 3,916 | 2,588 |
| as shipped | 9,625 | 3,070 | 2,822 |

Reusing `imap` processes is not in the example. One process would serve many users in turn, and Dovecot then also needs a higher `client_limit` for `auth`.

## What a session costs

A session has a login, a `SELECT` and four rounds of six commands. It makes about 450 round trips, each of which takes about 20 µs of an engine thread under load. The profile is flat.

| share of the round trips, with 32 clients | |
| --- | --- |
| locks and unlocks | 27% |
| opens and creations | 18% |
| renames, links and removals | 14% |
| writes that wait, which were mostly appends before those [were logged](logged-appends.md) | 12% |
| `fstat`, mostly after a logged write | 10% |
| `stat` by name | 8% |
| reads | 6% |
| fsyncs | 5% |

Only the first command makes FUSE requests, for the probes of the credentials and of the lock owner. With its two connections, that takes about 1.7 ms.

With journals on disk, a round waits for five commits that Dovecot has asked for, and for one or two more. Those are reads of `dovecot.index.cache` just after the process has written to it (R5),
and take 12% of its time waiting for the node.

## Trials

| option | result |
| --- | --- |
| A process writes a channel's memory only when it uses that channel. | Kept. It saves seven page faults, or 28 KB, in each process. A start was 3 to 6 µs shorter, of 1,400. |
| Callers poll for 0, 20, 50 or 100 µs, or yield. They spent 35% of the machine polling. | Switched every 100 ms in one run. With 32 clients all were within 9% of the present rule. With 8, never polling lost 42%, and none gained beyond the noise. |
| Link the library without `libgcc_s`, which is 0.18 ms of each start. | Not built. A cancelled thread unwinds through the hooks with that library, and a second copy of the unwinder is unsafe. |
| A read waits only for the writes that it overlaps. | Not built. It could save at most that 12%, and in one trace the next read was of the header that Dovecot had just written. |
| An unlock returns without waiting. | Not built. Another machine could still be refused the lock afterwards. |

The rest needs [a lease in the process](round-trips.md#the-processs-lease), whose upper bound was measured while logins were the limit. It may be worth more than the 21% found then.
