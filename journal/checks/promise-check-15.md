# The fifteenth check of the promises

**Promises 1 to 4 held in all eleven runs. Four passed, and seven broke a rule about needless errors or late answers.** Most of the failed waits for locks have one cause, which is now known (W21).
The reviewer wrote none of the product's code. [A fleet's runs](../two-losses-at-the-peak.md) have a page of their own.

## The audits

Each had five cores of a machine whose load average was 60 to 250, so they say little about promise 5. The programs are the release build of 54397479, unless a row names a quick one. Clocks were trusted unless it says otherwise.

| run | calls | longest call, s | rules broken |
| --- | ---: | ---: | --- |
| `random-plan 9140001 90 all client` | 375,431 | 4.47 | `available`: 4 waits for a `flock` |
| `random-plan 9140002 90 all client`, untrusted | 290,632 | 4.50 | `errors`: 7 times `EBADF` |
| `standby`, on a quick build | 281,281 | 4.08 | |
| `standby`, untrusted | 266,420 | 4.14 | |
| `slow-disks`, with a second audit on the same cores | 383,549 | 9.36 | `deadline` 61, `available` 2, `poisoned` 1 |
| `slow-disks`, alone | 702,099 | 3.97 | |
| `apart`, stopped clocks | 239,551 | 4.36 | |
| `random-plan 9130008 80 all`, untrusted | 295,174 | 4.49 | `unheard` 1 |
| `random-plan 9130002 110 all`, untrusted | 444,798 | 4.94 | `available`: 3 waits for a `flock`, 2 fsyncs |
| `random-plan 9140003 110 all thin`, a quick build with TH10 and TH11 fixed | 454,988 | 4.70 | `available` 9, `unheard` 4 |
| `random-plan 9140004 110 all thin`, the same, untrusted | 318,206 | 5.43 | `available`: 2 waits for a lock; `deadline` 1; `unheard` 1 |

A first run of seed 9140001 is left out. It had 205 errors more, because the recorder opened the mount's top directory for each handle, and so needed the root volume.
The audits made about 100 fsyncs a second on each node. Only the fleet had the target's load, under a simpler checker.

## What the breaches were

**The waits for locks are W21, which was wider than we had listed.** Every one that we looked at was for a `flock`, or for a file that has locks of open file descriptions. Its holder had used only that volume.
Such a lock can be shared, so a change by any process of its node waits for an inspection. After eight inspections, or 50 ms, the node takes a tag instead, which ties the lock to that change's volume for a minute.
A build that logged its tags showed that 7,397 of 7,859 tagged calls were only suspected, and that one volume's `flock` was tied to the four others within a second.
If the holder's node is then lost while one of those cannot be reached, the waiters get `EIO`. Case W21a shows that with three processes, in 12 runs of 12.
That also fits the five waits of [the last check](promise-check-14.md), whose tapes are gone. We did not fix it: without the tag, each change would wait for an inspection.

| the others | |
| --- | --- |
| `EBADF` | The library ignores a failed upgrade of `open_by_handle_at`'s directory, and the kernel gets the placeholder (FH9). |
| Two fsyncs | A node had just been given their file's lock when it was cut off, and then the primary crashed. The manual admits that needless error. The audit excuses it only with leases. |
| Late rescans | In the two runs that we followed, each came 11 to 12 s after its delivery, where the audit allows 10. An event may queue for 4 s, and its rescan as long again. Each step took 0.15 to 0.4 s on these cores, and once nothing came for 4 s, beside renames that waited for a takeover (Y2). |
| 61 late calls | Those that we read were creates just after a boot, when a daemon had taken 2 to 3 s to start (Y2). Alone, the same plan passed. |
| Eight changes in seed 9140003, and a late rename | All came where one fault followed another. Three failed 4.6 s after a crash, although they began after its takeover. That resembles Y8, J15b, J15c and Y6, and **was not traced further**. |

**Seed 9130008's two needless errors did not come again**, since a seed fixes only the faults. Their tapes are gone, so they stay untraced.

## What the audit has learned

| subject | how | planted | what it broke |
| --- | --- | --- | --- |
| File handles | `HANDLES` | Release 0.5, whose handles do not last | `errors`, 43,947 times, and `reclaimed` |
| The standby | `standby.plan` | `standby-keeps`: a removed message stays | `standby`, in five comparisons of five. That run shared its cores, and had 17 late calls too. |
| A client | `CLIENT` | Only a doctored record | `client` |

The self-test catches five more mutations. The list of promises has nine more, and nothing in the audit judges six of those: among them are holds, `--exact`, cordons and `detect_pauses`.
