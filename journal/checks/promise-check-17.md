# The seventeenth check: three independent checks at the start of release 0.7

They ran on the programs of 713a5ced, which is before that release's fixes, on a busy machine. The causes are from reading.

| part | what it found | what held |
| --- | --- | --- |
| The core | RE1 to RE4, all outages | 14 audits with 4.66 million calls had no loss and no stale read. They included 58 cuts of single shards or of heartbeats, 20 shortages of memory, and power cuts around `finalize`. |
| Clients and connectors | CQ1 and CQ2, which lose data, and CQ3 to CQ5 | Cyrus through 113 faults; shared folders through 54 faults and 123 moves; 144,000 calls through 9 simulated pauses with `detect_pauses`; 7,000 id-mapped calls |
| The operator's tools | OW1 to OW5. OW1 broke the upgrade from 0.6, and OW2 and OW3 kept erased mail. | 214 restores matched a model, beside slow disks, thin copies, kills and purges; 13 takeovers on etcd with TLS |

Three of the audits failed: daemons ended for lack of memory, five calls got needless errors, and one took 5.18 s.
Nobody tried a memory cgroup, a real pause under KVM, or a node with `CAP_SYS_RESOURCE`.

## Leads

- A connection to etcd that dies silently is kept for about 5 s. With one endpoint, a takeover just then came 2.5 s late, in one run.
- A primary that loses only its data links is replaced after 3.6 to 3.8 s, and calls fail at 4 s.
- `volume move --to` dropped a sound replica and kept the one whose disk hung, in two volumes of one run.
- By reading, `overwrite` in the daemon's `identity.rs` skips its flush if the text is right already. After a failed first try the version may not be durable.

## Each promise

The numbers are those of a list of 165 promises that was drawn from the manual of 0.6. Of those, 86 held at least in part, 32 were broken, and 47 were not checked.
*A* is the audits, judged by the project's own checker, which excuses errors in a cut of one volume too widely. *T* is a tour of one or two tries each. *Rerun* is an earlier case that showed again.

| promise | verdict | evidence |
| --- | --- | --- |
| 1 | held | A: 295,596 fsyncs, 39 power cuts; 19 more around `finalize`. Two reverted disks are under 110. |
| 2 | held | A: 21,751 writers, of which 62 lost unsynced changes, each a suffix |
| 3 | held | A: 1,790,061 reads judged. Known CR5a did not show in one run. |
| 4 | held | A: 1,790,061 reads judged |
| 5 | held | A: 53,275 reads just after a return |
| 6 | **broken** | Rerun CR5c: 6.0 s. A: one call of 5.18 s beside crashing daemons, on a busy machine. |
| 7 | held | A: 140 final scans agree |
| 8 | **broken** | Rerun CR3b: no primary after 40 s. A: at most 1.15 s after expiry, but for two that the checker timed from an earlier, harmless cut. Warmth not checked. |
| 9 | held | A: rules `visible` and `lost` |
| 10 | held | A: 9,430 O_SYNC writes; truncate, punch and zero |
| 11 | held | A: no gap after 91 lost changes. The 0.5 ms not measured. |
| 12 | held | A: 157,249 appends |
| 13 | held | A: rule `lost` |
| 14 | held | A: rules `durable` and `covered` |
| 15 | held | A: one run with SYNCFS=20; not `sync` |
| 16 | held | A: rules `torn` and `intact`, with writes of 1 MiB |
| 17 | held | A: rule `once`, over 40,573 EIOs |
| 18 | not checked | Slow disks hung, but none was only busy. |
| 19 | held | A: 31,321 renames, 18,582 unlinks |
| 20 | held | A: 150,099 racing claims, 8,222 exchanges |
| 21 | held | A: rule `published`; not `dirsync` |
| 22 | held | A: 46,942 rereads |
| 23 | held | A: 10,222 listings |
| 24 | held | A: rule `links` |
| 25 | held | T, after a takeover; not the 65,000 links or the full 128 KiB |
| 26 | held | T, after a takeover; not the 65,000 links or the full 128 KiB |
| 27 | held | T, also with the root volume down |
| 28 | held | T: one quota on bytes, across a takeover |
| 29 | held | T: one quota on bytes, across a takeover |
| 30 | held | T: one quota on bytes, across a takeover |
| 31 | held | A: 85,346 locks |
| 32 | **broken** | Rerun RD4: the lock passed on 6 s before its holder's write was committed. A: none of 17,635 locks in another volume broke `far-lock` or `far-fence`. |
| 33 | held | T: three waiters through a takeover; not deadlocks. Known E19 not rerun. |
| 34 | **broken** | RE1; rerun DK2a. A: a lack of memory ends the daemon (known AX4). |
| 35 | held | A: rules `exclusion` and `stuck` only |
| 36 | **broken** | Rerun RD4: the lock passed on 6 s before its holder's write was committed. A: none of 17,635 locks in another volume broke `far-lock` or `far-fence`. |
| 37 | held | A: rule `far-fence` |
| 38 | held | A: dot locks under kills; not the 100 s. Known CT6 and SY5 not rerun. |
| 39 | held | A: rules `prefix` and `gap`; 159 writes after an error. Known AX7 and CT1 not rerun. |
| 40 | held | A: rules `prefix` and `gap`; 159 writes after an error. Known AX7 and CT1 not rerun. |
| 41 | **broken** | Rerun RD1a: reads succeed 9 s after the lock has passed on. |
| 42 | held | A: rule `covered` |
| 43 | not checked | One run had `fail_stop`, but no call in it had cause to fail. |
| 44 | **broken** | Rerun RD4: the lock passed on 6 s before its holder's write was committed. A: none of 17,635 locks in another volume broke `far-lock` or `far-fence`. |
| 45 | not checked | The checker excuses a second after each pause. |
| 46 | **broken** | Rerun RD5: one full disk without etcd. T: a frozen supervisor or invalidator is not seen. |
| 47 | **broken** | Rerun RD3, CR3b. A: 5 errors against `available`, each after two faults (likely W21 and Y8). |
| 48 | held | A: rules `lost` and `available` |
| 49 | held | T |
| 50 | **broken** | RE1b: 7.5 s. Rerun RD3: 5.4 s. |
| 51 | **broken** | RE1. A: a slow disk alone failed no call. |
| 52 | held | A: 41 signals to daemons; no frozen one. Known AX3 not rerun. |
| 53 | held | T |
| 54 | held | T |
| 55 | **broken** | Rerun RD5. T: without a second fault mail went on. |
| 56 | **broken** | Rerun LM3: EIO and fences in place of ENOSPC |
| 57 | **broken** | Rerun DK8: one sector costs the whole store. A: rot in a journal and in segments was never served. |
| 58 | **broken** | Rerun DK7c: an older volume serves. T: two empty disks wait for `accept-loss`. |
| 59 | **broken** | RE3; rerun DK3a, CR6. A: 3 blank disks and an old one caught up. |
| 60 | held | A: z-clocks.plan, and a run with clocks that restart |
| 61 | **broken** | RE4 |
| 62 | held | T; not a diverged copy. Known OT4 not rerun. |
| 63 | **broken** | Rerun DK6 |
| 64 | held | T: one restore under mail. Known NW5 not rerun. |
| 65 | **broken** | Rerun RD3. A: one run with sites held. |
| 66 | held | A: 2.58 million calls by the library beside 2.08 million by the mount. Known CT6 to CT8 not rerun. |
| 67 | held | T: one child; not raw system calls |
| 68 | held | A: 2,444 changes of credentials |
| 69 | held | A: 290,468 sendfiles and 289,927 splices. 86 of them had blocks of successive states, all current, which the checker allows. |
| 70 | held | T: three refusals; not mappings |
| 71 | held | A: 12,213 deliveries heard |
| 72 | **broken** | RE2a: healthy although no takeover can succeed |
| 73 | **broken** | RE2. T: an ordinary stop failed no call. |
| 74 | **broken** | Rerun DK2a. A: 14 reloads held. |
| 75 | held | T; A at 1.5 s |
| 76 | **broken** | Rerun CR10. T: a drain, and 4 `finalize` cut short by power, were finished by a second run. |
| 77 | not checked | `fsck` passed after every run, but was never made to name a file. |
| 78 | held | A: 0.6 to 0.7 by reload, under load; no rollback |
| 79 | held | A: Dovecot only, and few calls: 44 messages accepted. Known ML1 to ML12 not rerun. |
| 80 | held | T: /locate only |
| 81 | not checked |  |
| 82 | held | A: 46 backups restored beside faults |
| 83 | held | T: overwrites nothing, and fails on damage; not resuming |
| 84 | not checked |  |
| 85 | held | A: backups.plan; not a slow store or wrong listing |
| 86 | held | T, across a takeover, in a directory repository |
| 87 | held | T, across a takeover, in a directory repository |
| 88 | held | T and A: at once; not the 36 and 59 days. Known BU2 and SY4 not rerun. |
| 89 | not checked |  |
| 90 | held | A: 6,436 trespasses; T: nodev, nosuid. Known AX6 and AX8 not rerun. |
| 91 | held | T: one command by another user |
| 92 | held | T: one revocation; no forged list |
| 93 | not checked |  |
| 94 | held | T: the repository only |
| 95 | held | A: 1,144 kills within a change; rules `prefix` and `far-lock` |
| 96 | held | A: 1,144 kills within a change; rules `prefix` and `far-lock` |
| 97 | not checked | Known CT1 to CT3 not rerun. |
| 98 | held | T; A: 1,142 opens by handle |
| 99 | not checked |  |
| 100 | **broken** | Rerun RD1a: reads succeed 9 s after the lock has passed on. |
| 101 | **broken** | Rerun RD4: the lock passed on 6 s before its holder's write was committed. A: none of 17,635 locks in another volume broke `far-lock` or `far-fence`. |
| 102 | not checked |  |
| 103 | not checked |  |
| 104 | held | A: rule `gap`; T: after `accept-loss` |
| 105 | held | A: one run under EMBERFS_DEFER, with 784 subscriptions |
| 106 | held | A: one run under EMBERFS_DEFER, with 784 subscriptions |
| 107 | not checked |  |
| 108 | not checked |  |
| 109 | held | A: 39 power cuts that tear unflushed writes, and one damaged journal |
| 110 | **broken** | Rerun DK7c. A: one old disk caught up. |
| 111 | not checked |  |
| 112 | not checked |  |
| 113 | **broken** | RE3; rerun CR1b, CR3b |
| 114 | **broken** | Rerun CR6. A: 24 loans of a seat were begun, and nothing was lost. |
| 115 | not checked |  |
| 116 | **broken** | Rerun CR7 |
| 117 | **broken** | Rerun RD3 |
| 118 | not checked |  |
| 119 | held | A: one run, 1,175 packs; not the 70% |
| 120 | held | A: z-clocks.plan, and an untrusted run that defers |
| 121 | held | A: z-clocks.plan, and an untrusted run that defers |
| 122 | not checked |  |
| 123 | not checked |  |
| 124 | not checked |  |
| 125 | not checked |  |
| 126 | held | A: one run with a client. Known NW10 and OT8 not rerun. |
| 127 | not checked |  |
| 128 | not checked |  |
| 129 | **broken** | RE2 |
| 130 | held | T. Known OT3 and OT14 not rerun. |
| 131 | not checked |  |
| 132 | not checked |  |
| 133 | not checked |  |
| 134 | held | T: refused while a node is down; A: `--without`. RE1 is beside this promise. |
| 135 | held | T: five commands |
| 136 | **broken** | RE3: "Node 2 is catching up", which it never does |
| 137 | held | T: succeeds under mail; evenness not judged. Known OT7 and OT11 not rerun. |
| 138 | not checked |  |
| 139 | held | A: one run with Maildir, few calls. Known ML1 and ML11 not rerun. |
| 140 | not checked |  |
| 141 | not checked |  |
| 142 | not checked |  |
| 143 | not checked |  |
| 144 | held | T, across a takeover, in a directory repository |
| 145 | not checked |  |
| 146 | not checked |  |
| 147 | not checked |  |
| 148 | not checked |  |
| 149 | held | T, across a takeover, in a directory repository |
| 150 | not checked |  |
| 151 | not checked |  |
| 152 | not checked |  |
| 153 | not checked |  |
| 154 | held | T: one erasure and one hold, across takeovers. Known BU1, BU2, BU5, BU10 and SY3 not rerun. |
| 155 | held | T: one erasure and one hold, across takeovers. Known BU1, BU2, BU5, BU10 and SY3 not rerun. |
| 156 | held | T: one erasure and one hold, across takeovers. Known BU1, BU2, BU5, BU10 and SY3 not rerun. |
| 157 | held | A: standby.plan, 22 comparisons and a promotion. Known SY2 and SY5 to SY9 not rerun. |
| 158 | not checked |  |
| 159 | not checked |  |
| 160 | held | A: standby.plan, 22 comparisons and a promotion. Known SY2 and SY5 to SY9 not rerun. |
| 161 | not checked |  |
| 162 | not checked |  |
| 163 | not checked |  |
| 164 | not checked |  |
| 165 | not checked |  |
