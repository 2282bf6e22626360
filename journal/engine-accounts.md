# An account of the engine thread's time

> - **Problem.** A Dovecot delivery took 700 to 890 µs of the engine thread. The targets were 450 and then 300.
> - **Options.** Trim each call, change the allocator, or decide locks in the process, as a process's lease would.
> - **Decision.** Eight trims, which save about a fifth of the thread's work. The lease's locks gained 5% of the rate even without their safeguards, and were removed. **Both targets are missed.**

The three nodes and the load shared eight cores of a busy AMD virtual machine, so there were no completion threads. Dovecot had 8 clients in one volume, and all storage was on tmpfs.
The machine has no hardware counters, so what this page says of the processor's caches is inferred.

## Where the time goes

These are medians of three alternating profiles of release builds, with 300 mailboxes. The later build, c6374e74, also has one flat epoll set and sends fewer messages.

| µs for a delivery | before | after |
| --- | --- | --- |
| polling with nothing to do, which earlier figures counted as work | 168 | 155 |
| **work**, in each run | **654, 650, 645** | **582, 471, 509** |
| - of that, in the kernel | 160 | 118 |
| changes, locks, fsyncs and closes, through the route and the primary | 170 | 138 |
| TLS and TCP | 109 | 93 |
| walks, with their lookups and opens | 77 | 57 |
| entries for the process's cache | 73 | 59 |
| credentials | 59 | 26 |
| taking requests from the logs | 47 | 43 |
| the engine's turns | 39 | 39 |
| waking callers | 25 | 16 |
| replies, and the rest | 50 | 43 |
| across those rows: the allocator; `memcpy` | 44; 48 | 14; 46 |
| deliveries a second | 1,165, 1,158, 1,157 | 1,266, 1,537, 1,410 |

A delivery is 34 requests in 22 turns, counting closes and logged writes. Keyed hashing took 5 µs, and the clock 13, nearly all while polling. No caller of `memcpy` or of a B-tree has over 3 µs.
A call through the route costs over twice what it does in a loop of appends, so most of it probably runs cold. A core of its own did not help the thread (524 against 520 µs), nor did 32 clients (587).

## Measuring one percent on a noisy machine

Runs of one build differed by a fifth. So a trial build switches each variant on or off at random every 25 ms, and logs each slice's busy time and requests. The differences between
neighbouring slices are regressed on the switches. One run of 45 s then gives ten effects, each with a standard error of 0.8%. These builds had no link-time optimization, which flatters
trims of small functions. The trials are 484a2583, 5f766852 and b28aae3f.

| kept; % of the time for a request, each by itself | deliveries, by trial | IMAP | Maildir mix, as root |
| --- | --- | --- | --- |
| A plain process is renewed after a hint, since Dovecot calls `setuid` in each delivery. Root's writes share the reading of its opens. | -6.3, -6.2 | -0.5 | -2.6 |
| The thread reuses the memory that it has just freed. | -3.2, -4.5 | -3.8 | -2.3 |
| Only closed logs are searched for abandoned changes. | -1.3, -3.4 | -2.9 | -1.2 |
| Read hints are looked up in batches. | -2.1, -1.3 | -0.7 | -3.3 |
| No entries for an old name, after an unlock, or for the directory of a create or removal | -1.1 | -2.0 | +1.7 |
| A cached range is updated in place. | -0.5, -0.9 | | |

Two more could not be switched. Walking a path without splitting its buffer saved about 3 µs in the profiles. Keeping short names inside the cache's items was not measured by itself.

| not kept | % of the time | |
| --- | --- | --- |
| Encode integers without `memcpy` (7c0a7589). | +0.1 | The profile had suggested 2%. |
| Remember which entries a process has just been given (ae218b76). | +0.6 | Never repeating them gave -4.8. Its 16 places were probably too few. |
| Send no contents with an open. | -5.7 for a request | Each read is then one more request. |
| Retire the tail in batches. | -0.7 | |
| Reply before the engine's turn. | +1.1 | |
| Hold back sends while requests wait. | +1.0 | |
| Give no hint for a `setuid` that changes nothing. | -0.7 | |
| Skip the pidfd for a plain process. | -3.8 | R16 has the ids checked on every call. |

Huge pages for the heap gave 550 and 463 µs, and never purging it 686 and 529, against 514 and 574. That is noise.

## The locks of a process's lease

Six of a delivery's 27 waits and six of its 17 records are for locks. They are also the only part of the lease that needs no file system in the library. The prototypes are unsafe: nothing grants or recalls the lease, and a handover would forget a lock.

| % | delivery's time | its rate | IMAP's rate |
| --- | --- | --- | --- |
| The process logs its locks and unlocks, and does not wait. | -0.8 | +2.0 | +6.1 |
| The primary records no lock of its own node. | -4.8 | +3.1 | +1.2 |
| The engine never hears of them, which bounds any design. | -11.6 | +7.2 | |

A logged call still has to be applied, so it saves a wait but no work. A real lease would also pay for a grant at each open, since a mailbox goes to another process with each delivery.

## What is left

- Profile-guided optimization suits code that runs cold, and was not tried. Each build would need a training run or a stored profile.
- Forty root processes that open, append and sync made 16,000 deliveries a second in one run, against 14,600 and 11,800 before. That is 56 µs each, where the target is 17. Over half is in the kernel.
  Before the trims, waking callers took 15 µs, and root's credentials 10.
- In the Maildir mix, credentials were a fifth of the thread, waking callers a sixth, and RocksDB a tenth, mostly for listings, which the engine does not cache.
