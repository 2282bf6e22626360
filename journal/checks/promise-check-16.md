# The sixteenth check of the promises

**No check found a lost synced write or a wrong answer. Seven of eleven audits passed. Four had needless errors where one fault followed another, and one of those had three calls of over 5 s.**
A fleet of 48 kept its mail flowing through two losses at half the target's load, but not at the whole. The standby's case at the whole load failed, for a reason that we did not see.

The programs are the release build of 4680cf1d, which is release 0.6 after its last fixes. The reviewer wrote none of the product's code. Everything ran once.

## The audits

Four ran at a time, on eight cores each, which they filled: the load average was about 100. Clocks were trusted unless a row says otherwise. The random plans' seeds are new.

| run | calls | longest call, s | rules broken |
| --- | ---: | ---: | --- |
| `random-plan 9150001 110 all` | 704,864 | **5.97** | `available`: 31 errors; `deadline` 3 |
| `random-plan 9150003 110 all`, untrusted | 644,558 | 4.40 | `available`: 1 error |
| `random-plan 9150004 110 all thin` | 759,242 | 4.64 | `available`: 7 errors |
| `random-plan 9150002 110 all thin`, untrusted | 672,184 | 4.38 | |
| `random-plan 9150005 80 all client` | 571,103 | 3.61 | |
| `random-plan 9150006 60`, with `RATE=1667` | 623,559 | 4.53 | `available`: 3 errors |
| `q-upgrade`, from release 0.5 | 1,619,116 | 3.96 | |
| `deferring` | 236,907 | 4.38 | |
| `standby` | 430,242 | 4.12 | |
| `slow-disks` | 971,043 | 3.66 | |
| `thin-sites` | 646,370 | 4.21 | |

**The run with `RATE=1667` made only about 420 fsyncs a second on each node.** So the full checker has not judged the target's load. Only the fleet and case SX4 had it, under simpler checks.

### What the breaches were

We compared the calls that the reports print with the faults and the nodes' logs. Seed 9150001's report prints 5 of its 14 groups of errors, and we did not read the others. None was reproduced by itself.

| calls | what happened | bug |
| --- | --- | --- |
| Three renames of 5.6 to 6.0 s | They were on the bare mount, and met a loss of power, a killed daemon and a frozen one within 4.1 s. | Y6 |
| Most errors of seeds 9150001 and 9150004 | A call began in one fault, another node failed 2.5 to 3 s after the first, and the call gave `EIO` after 4.2 to 4.6 s. The audit excuses that only if both faults hit the volume's copies or the caller. They probably waited for two leases in turn. | J15 |
| An exchange, after 1.1 s | It failed within a millisecond of an older rename, on the same node and volume. | It fits J15a or J15c. |
| In seeds 9150003 and 9150006, a write after 0.9 and 0.5 s, and a rename after 3.8 s | All were on the bare mount, at a second fault. The first write failed 4.6 s after the earlier fault, although its process had completed calls since. Y8 and J15b do not quite describe that. | J15, **untraced** |

## The timed cases

Each had the machine's 32 cores to itself. All but GS4 passed.

In SX4 a server has 3,100 fsyncs and 200 short programs a second, beside 10,000 idle processes. A wait counts from when the delivery was due. [Earlier runs](../backlog-after-a-stall.md) had no release build.

| case | stall | the longest wait, s | the backlog was gone, after service resumed |
| --- | --- | --- | --- |
| SX4a | a freeze of 2.5 s | 3.5 | within 1 s |
| SX4b | a reload | 1.8 | within 4 s |
| SX4c | a takeover | 3.4 | within 4 s |
| SX4d | a cut of 4 s | 4.2 | within 1 s, **but most of it failed** |

In SX4d the load is on the node that is cut off, where `EIO` is allowed. Only 5,900 of the 15,500 deliveries of those 5 s were made, so that run does not show a backlog being worked off.
In SX4b, waits rose to 1.4 s in the load's last seconds, which the case does not judge. We did not trace that.

In MF3c the last of 600 mail clients was served 3.7 s after its server died, against a limit of 6 s.

**GS4 failed to set up, so mail's p99 beside a standby is still unknown.** Its six short loads passed, and then its load of 150 s exited with an error. The runner keeps only the last 40 lines, which lack that error.
The case has a tmpfs of 14 GB for six copies and the store, and we estimate that the load alone keeps 4 GB in each. So it probably filled, but that is **not confirmed**, and a failed check of the mail would exit in the same way.

## The fleet

**At half the load, all but 5 volumes had their thin copy in time, no call failed, and no session was lost. At the whole load, at least 99 had none, calls failed, and one session was lost.**
These are two runs on one fleet of 48 servers, by [the earlier method](../two-losses-at-the-peak.md#the-method), and they took 76 core-hours. It was not the earlier fleet, so the gain over those runs may be the machines'.
[Each second's p99](../figures/two-losses.csv) is in the rows `half-release-0.6` and `whole-release-0.6`.

| | half | whole |
| --- | --- | --- |
| a survivor's fsyncs a second before the loss, of 1,033 or 2,067 | 1,032 | 1,995 |
| after it, of 1,550 or 3,100 | 1,525 | **2,631** |
| the median server's p99 in a typical second: before; after; in its worst second | 23 ms; 103 ms; 0.93 s | **69 ms; 16 s; 31 s** |
| the longest wait from a write's arrival, s | **55** | **71** |
| arrivals that were never begun, and so are in no p99 | 273,972 | 3,348,269 |
| the longest delivery, of several calls, s | 7.2 | 6.8 |
| the longest probe; without node 44, s | **5.3**; 3.6 | **14.5**; 4.8 |
| probes of over 5 s, all on node 44 | **15** | **391** |
| unseated volumes 20; 40; 80 s after the loss | 307; 39; **5** | 787; 307; **99** |
| what the median primary sent its thin copies, MB/s | 12 | 9 |
| volumes on which a probe failed: before the second fault; after | 0; 0 | **20; 62** |
| the load's failed operations; its mailboxes that were unreadable or differed | 0; 0 | **86,641; 836** |
| synced probes of all servers; lost | 535,255; **0** | 549,276; **0** |

Node 44 was the slowest, and its host stole 11% and 28% of it. It led all five late volumes of the first run. In the second, its `status` once went unanswered, which ended its recorder.
So its load and its unseated volumes are missing from that column, though its probes are not. Six other loads did not start or end.

The nodes' logs have `EIO` for 57 volumes, all in the second run:

| volumes | what happened |
| ---: | --- |
| 20 | They failed before the second fault, and had a seat on node 44, which had fallen far behind its peers. With the site gone, that was a second fault (SX6). |
| 1 | A call was `blocked` before the second fault, on the overloaded node 47. **Not traced.** |
| 29 | They still counted on the lost site at the second fault (TH12). |
| 2 | Their thin copy won 8 and 11 elections in a row, before node 44, which had the only full copy, won one. In one of them node 44 then lost its own session. That fits TH11r. |
| 5 | They were seated, and taken over within 2.5 s. A few calls on each still timed out, 6 to 11 s later. **Not traced.** |

A load names only its first bad mailbox. That was `EIO` in all loads but four, which found messages still in `new` that they expected in `cur`.
The load notes a new name before it calls `rename`, so a failed rename looks like that, and each of the four had thousands of failed calls. We could not match them call by call.
The other bad mailboxes, and the mail of the lost servers' loads, are **unchecked**. The probes were read back after the site had returned.
