# Idle processes

## The problem

A Dovecot server has thousands of processes, and most of them sleep. Beside 3,000 such sessions a new mail process had a p99
of a second, while `status` said "healthy". There were four causes.

- A shard gave one user 1,120 channels. Every process first asks the root volume's shard and kept that channel, so the limit held for the
  whole node. A refusal was logged at debug level.
- A process cost the daemon about ten descriptors and 160 KiB. Under a limit of 20,000 descriptors, 1,500 processes made the store panic.
- Each pass of the engine scanned every log that had had a record in the last 2 s. A session that polls once a second never left that set, and
  1,000 of them took 25% of the daemon's samples.
- A reload stalled mail for 3 s with 2,000 sessions.

## The options

| | descriptors in the daemon, for each process | verdict |
| --- | --- | --- |
| Raise the limit | 10 | Only 1,900 processes fit 20,000 descriptors, and the scan stays. |
| Hang up on idle processes | 1 | A process that polls would reconnect every second, at 1.3 ms each time. |
| One channel for each process, with a ring for each shard inside it | 3 to 8 | The first design. Even a socket and a pidfd each are too many for 10,000. A shard must also find rings that it has never heard of before it releases a dead process's locks, and a supervisor of 0.3 would read the wrong ring. |
| **Keep a channel for each shard, and let it hold nothing** | **1** | Chosen. The log, the intent file and the supervisor's messages keep their formats. |

Only the last was built. The others were rejected by counting.

## What each part of a channel became

| it was | it is |
| --- | --- |
| a socket, as the doorbell | A bit in a bitmap for each shard. A datagram wakes a shard that sleeps. |
| that socket, to see the process leave | The pidfd that the node has anyway. An `exec` is found by its missing cookie. |
| that socket, to see the daemon die | The datagram fails. The control page's mutex would not do: it is marked when the first thread ends, while others may still take a record. |
| an open intent file | A mapping, made at the first change and removed 10 s after the last. |
| five descriptors in `/proc` | None for a plain process ([credentials](renewing-credentials.md)). One mount table for each namespace and root. |
| 516 KiB, allocated at once | Pages on first use. A log that goes idle skips to the start of its ring. |
| polled for 2 s after any record | Polled for 2 ms, or while its process has a write token. |
| accepted by the engine thread | Accepted by a registrar thread. |

An idle log refuses logged writes, and going idle revokes its tokens. So R9 never rests on the bitmap, which any process can clear. A caller
repeats its bell through its socket every 50 ms, and a sweep looks at every log about every 2 s. The sweep also closes channels that have only
ever redirected, which leaves most processes with one.

## Figures

Three nodes and all processes shared a 32-core machine whose load average was 80 to 140. So counts are solid, and times are not.

| 10,000 processes of one user, in eight volumes | before | after |
| --- | --- | --- |
| served by the library | 1,120 | 10,000 |
| the daemon's descriptors, for each | about 10 | 1.00 |
| the daemon's memory for each: logs, heap, page tables | 160 KiB | 12 + 4.4 + 1.1 KiB |
| the daemon's processor time while they sleep | | 0.03 of a core |

When all of them polled once a second, the engine thread used a whole core. Most of that was spinning, since it takes any steady traffic as a reason to. About
70% of its samples were in that loop, which leaves roughly 30 µs for a call. In one run at a load average of 25, 1,667 deliveries a second had a
p50 and p99 of 0.24 and 0.57 ms while the crowd slept, and of 0.18 and 0.37 ms while it polled. That run's figure without the crowd was spoiled
([the engine had stopped polling](never-yielding.md)), so the ratio is not known.

A new process's first call in a volume took 2.7 to 2.8 ms, against 3.1 to 3.4 before. It still connects to two shards and reads its mounts twice.

**A reload still stalls mail**, for 3 to 4 s beside 10,000 polling processes, at a load average of 220. The daemon was away for 0.9 s. Then all processes
reconnected within a second, which took about 5 s of processor time, and mail's own reconnection queued among them. Halving that cost would not be enough. The remedy
is for channels to outlive the daemon, as their logs already do in the supervisor. [Another was chosen](reload-in-a-crowd.md).

Starting 650 processes a second reached the limit on channels, because each kept its channel to the root's shard for 10 s. A crowded node now closes those at once.

## What nearly went wrong

- **Mapping the intent file made it tear.** A `pwrite` is not cut short by `SIGKILL`, but a copy to a mapping is, and the next daemon stops
  reading at a garbled record. The first draft moved records in place. Now survivors are appended, and then the start moves.
- **`go_idle` freed the parts of long writes.** That was harmless after 2 s, and would have broken them after 2 ms. The sweep does it now.
- **A log with a waiting call could go idle.** A process that then gave up on a change was fenced late. Only a wait for a lock may be under way now.
- **So could a fence rest on the doorbell.** A process can give up on a frozen daemon that never saw its change, and a turn takes only 64 bells. The first turn after
  a stall now looks at every log.

## What it costs

- The library of 0.3 needs its socket. The handshake first turned it away, [which broke its open directories](checks/channels.md). A relay thread now keeps that socket.
- A supervisor of 0.3 does not make a missing intent file. So until it is restarted, a process is not fenced if it gave up on a frozen daemon at
  its first change in 10 s, and that daemon was killed. The process got `EIO`, and the change was never made.
- A wait for a lock whose thread is ended by another thread's `exec` lives on for up to 4 s. If it is granted meanwhile the lock is given back,
  unless the process has other locks on that file.
- A log keeps the pages of its largest burst until it is closed.
