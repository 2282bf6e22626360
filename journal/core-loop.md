# The core loop: one thread, and how it waits

> - **Problem.** Waking a sleeping thread costs more than all the other work of a replicated fsync
>   on tmpfs.
> - **Options.** Sleep in epoll, poll epoll, or poll each socket.
> - **Decision.** The engine's thread polled one epoll set while there was traffic. That cut a round
>   trip from about 80 µs to 15, at the cost of a whole core.

The number that matters is the p99 of a write and its fsync. The unavoidable work in it is about
15 µs, and waking one sleeping thread costs more than that. So one thread per node runs the engine
and polls the mount, the peers and the process logs itself. This page is about what that thread
does when there is nothing to do, and about the one job that we took away from it again.

All figures are from a 32-core virtual machine that was busy with other builds and tests: the load
average is given with each. They compare variants that ran alternately, and are not results.

## Poll or sleep

`cargo run --release -p emberfs-net --example round_trip` sends 4.5 KB to two peers every 600 µs
and times the first answer. Three runs each, load 4 to 6, p50 / p99 in µs:

| waiting by | plain TCP | TLS |
| --- | --- | --- |
| sleeping in epoll | 77 / 159, 78 / 160, 84 / 151 | 84 / 192, 88 / 172, 86 / 177 |
| polling epoll | 15 / 35, 12 / 27, 13 / 23 | 16 / 40, 23 / 48, 16 / 38 |
| polling the sockets with `read` | 14 / 31, 12 / 22, 12 / 20 | 16 / 36, 24 / 51, 18 / 39 |

Polling is four to six times faster. We expected reading the sockets directly to win clearly, since
it saves a system call on each hop. It gained about 1 µs at p50 and 3 to 4 at p99 in plain text,
and nothing that we could see under TLS, which is the default. Its cost grows with the number of
peers, and epoll's does not. So there is one epoll set for everything. The loser is in `dcab07c`.

In the real node, through the mount, with journals on tmpfs
(`emberfs bench mail --style write --rate 1667`, `polling` set in each `config.toml`):

| `polling` | load 9 to 13 | load 15 to 20 | a replica's CPU |
| --- | --- | --- | --- |
| `never` | 213 / 523, 182 / 470, 203 / 510 | 230 / 596, 193 / 493, 218 / 478 | about a tenth of a core |
| `auto` | 100 / 778, 105 / 247, 110 / 274 | 109 / 688, 140 / 1519, 93 / 244 | a whole core |

Polling halves the median every time. It halved the p99 in three runs of six, and in the other
three it was worse. We have not explained those.

## When not to poll

`auto` polls for 8 ms after the last call or message, heartbeats aside. Mail arrives at random with
a mean gap of 0.6 ms, so a window of a gap or two would put a wake-up into the p99 by design.

A window alone would let a trickle of calls hold most of a core. So polling also needs twelve turns
of traffic within 100 ms. An idle daemon used 0.4 to 0.6% of a core, all threads together.

With fewer than six cores nothing polls. Three nodes and the benchmark pinned to the same two cores
carried 1,667 deliveries a second, with p50 0.9 ms and p99 2.4 ms (journals on tmpfs).

The core also stops polling for two seconds when the scheduler reports that it has waited for a
core for a tenth of the time. (It now first tries another: [waiting.md](waiting.md).) We added that believing that a poller which has to queue is slower
than a sleeper. **That was wrong**, as far as we could measure. On eight cores shared with four busy
loops and a load of 33 to 103 (`--style held`):

| | p50 / p99 in µs |
| --- | --- |
| `never` | 237 / 2454, 248 / 2918, 226 / 2701 |
| `always` | 132 / 2753, 94 / 2427, 118 / 2896 |
| `auto`, retreating at 10% | 301 / 3447, 319 / 5407, 255 / 2736 |
| `auto`, retreating at a sustained 1% | 251 / 2490, 241 / 2370, 289 / 5014 |

The stricter rule could not be told from the simple one, so it was not kept. The retreat stays for
a different reason: on a saturated mail server, the core is wanted by the mail processes. An
operator who would rather spend it sets `polling = "always"`. Raising the thread's priority
(`nice -15`) changed nothing beyond the noise on a machine with cores to spare.

## Couriers

Flat out through the mount, the node did 5,000 deliveries a second, and a profile put 69% of the
core thread in one place: waking the caller inside the write to `/dev/fuse`. That is about 10 µs a
reply in this virtual machine, and a delivery is about 14 requests, since the kernel may cache
nothing (R10). No function of our own reached 1%.

So replies, and only replies, can go to *couriers*. A sleeping courier costs as much to wake as the
caller, so one is woken only when three requests arrive in one turn, and then polls while replies
keep coming. A lone caller never meets one. Operations a second, flat out, journals on tmpfs:

| couriers | load | append | held | Maildir |
| --- | --- | --- | --- | --- |
| 0 | 23; 30 | 6,260; 5,426 | 28,954; 26,525 | 1,165; 1,274 |
| 2 | 23; 30 | 13,554; 5,778 | 61,784; 24,599 | 2,329; 1,350 |
| 4 | 22; 48 | 15,108; 5,232 | 21,407; 26,451 | 1,259; 1,212 |
| 6 | 28; 50 | 4,613; 7,642 | 24,749; 29,480 | 1,109; 1,447 |
| 0, later | 48; 41; 70 | 5,775; 5,319; 7,034 | 23,998; 22,898; 23,477 | 1,212; 1,343; 1,654 |
| 3, later | 46; 42; 78 | 16,748; 5,958; 7,365 | 77,862; 22,981; 43,143 | 1,327; 1,453; 1,532 |

In some runs couriers doubled or tripled the rate, and in the others they did nothing. The likely
reason is that they are only woken while the core polls, which it stops doing on a saturated
machine; we did not record that. A node with 16 cores or more has three. That number wants
measuring on a quiet machine.

The client library then showed the same profile, with futex wake-ups at 39% of the core thread. So
couriers moved from the mount into the core, where they take both kinds in batches, whenever one
pass has more than two, polling or not. Through the library, alternately, at a load of 43 to 53:

| couriers | held | append |
| --- | --- | --- |
| 0 | 28,879; 41,373; 42,322 | 7,084; 6,636; 8,164 |
| 3 | 23,677; 59,929; 49,929 | 6,319; 15,916; 14,879 |
| 3, waiters polling 1.5 ms and not 0.3 | 45,160; 56,808; 39,839 | 11,794; 15,660; 14,715 |

Longer polling was no clear gain on that machine, and costs CPU, so it stays at 0.3 ms.

They have since come to share one queue, and to take any steady stream: [deliveries.md](deliveries.md#couriers).

## The order within a turn

Inputs are read, then the clock, and only then are they handed in, so a lease is always checked
after the call began (R10). Messages go out before the local flush starts, because the peers' flush
is further away. On tmpfs a flush is over at once, so the turn goes round again and a replica
acknowledges without returning to epoll.

## Starting and stopping

The supervisor holds `/dev/fuse`, so calls queue in the kernel while the daemon restarts. After
three seconds it fails them instead, and keeps the releases for the next daemon.

With 750,000 mailboxes and default sizes (journal on disk, load about 15), a primary was killed and
started three times. The daemon was running after 0.20 to 0.24 s. Its mount answered after 4.38 to
4.47 s, nearly all of which is the old lease running out. With all three killed it was 4.52 s. The
largest daemon peaked at 423 MB while the mailboxes were made, and a restarted one held 324 to
356 MB, the journal's 256 included. The allowance is 1,280.

A daemon that is *asked* to stop need not cost that wait. It takes no more calls, answers those
that it has, and hands its volumes over before it goes.
