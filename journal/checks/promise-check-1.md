# The first check of the promises after the review

An independent review ran [the audit](../../testing/audit/README.md) while they landed, and held its record against
[the list of promises](../../testing/audit/promises.md). **The check did not pass.** In 20 runs, clients made 19,806,035 calls and 1,934,433 fsyncs across 614 faults.
No scan lacked an fsynced write, and no `read` or `pread` gave old or wrong bytes. But one run ended with two volumes down, so those could not be read back.

Nothing was in `IGNORE` for any verdict. The runs were made one at a time on six cores, so each commit below got only some of the plans.

## Breaches that stand

1. **Two volumes ended waiting for `accept-loss`** (`k-power` on 62764c0; D38, and B1 unproven for those two). The plan empties node 4's disk, and 54 s later node 5's, with five power cuts of all nodes between.
   Node 4's copies were still reported as empty at the second loss. The likely cause is that an import of about 190 MB a volume did not finish between the cuts. That is not proved.
   We then ran the plan once on 3d6dfa5 and once on 0bc6e88, with `status` added. Both healed, at the same pace: node 4 was whole within 27 s, and one volume of node 5 was not after 35 s.
   So no regression is shown, but the failed run stands. In both runs of the new code, a volume also gave `EIO` when its second copy was cut off during that import.
2. **`ESTALE` below a directory that another machine has moved** (F8; B3, D8, D23). It needs no fault, and showed 14 to 190 times in every run that moves directories.
3. **The bare mount refuses `sendfile` and `splice` with `EINVAL`** (D22, D23). This is new, and [deliberate](../bugs/m5-stale-page-cache.md). It showed in every run since 0dff3a8 that has such readers.
   The audit calls it `refused`. Its judge as of 3d6dfa5 would count each under `errors`.
4. **Once a file has been mapped, those calls still send zeros during a truncate** (B3, B4, X2), up to 14 times in a run, also without a fault. One sent part of a write, in the upgrade plan, where the node may still have had pages from the old release.
5. **A process that only reads is fenced needlessly** (D26, D32). This is a regression, and the stated cost of [E10a](../bugs/e10a-inherited-lock-is-not-fenced.md). Another process on its node lost a `flock`
   on a file that the reader had opened for itself, and all the reader's descriptors on the volume then gave `EIO`. It showed in five runs, among them both random plans. We inferred the cause from the tapes of three; the last two runs have the same pattern.
6. **Calls on sound nodes fail in a takeover** (D26, X12). Appends on the bare mount did so five times in three runs (H2). In both runs of the upgrade plan, calls that waited behind a takeover
   failed 3.8 s after the fault (F10). One `fgetxattr` under the library gave `EIO` after 4 s, with the cause `lease_expiring` (`f-map`).
7. **Each reload that replaces a daemon of 3d6dfa5 fences the processes that use byte-range locks** (D43). That is F6 in the old release. Replacing a new daemon fenced nobody.
8. **Two calls on the bare mount took 5.07 s and 5.40 s** (B6, D24), in seed 170502. Their node was reloaded a second after their volume's primary had been cut off.
   This was not traced, and not compared with 3d6dfa5.

Two single breaches were not traced: a `splice` on the bare mount gave `EIO` 2 s after its node's pause (`a-takeover`), and an exclusive create was fenced 10 s after one (`h-daemon`, before the fixes to fences).
One is the judge's own: in `f-map`, a `sendfile` gave `ESTALE` for a removed file across its node's pause of 18 s, which the documents allow.

## Breaches that were mended meanwhile

- **A lost lock did not fence its holder in other volumes** (`far-fence`; D16, D19). This was not in the review's list. The holder's write landed under the next holder's lock, on 3d6dfa5 and on 0222bd1.
  It did not show after the fix, in the random plans or in the short plan below. The README lists a remainder under U1.
- **Root got `ENOENT` for fsynced files while a killed supervisor was replaced** (`fresh` and `unmounted` in `h-daemon`; B3). After the fix, two such kills in the short plan showed nothing.

## The runs

The last column leaves out `moved` and `refused`, which are breaches 2 and 3. Faults do not include commands such as moves. Kills are of clients within a call, by a timer or with their machine.

| plan | commit | calls | fsyncs | faults | kills | longest call, s | other rules broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `q-upgrade` | 81b7014 | 1,411,685 | 133,451 | 28 | 196 | 4.98 | `available`, `errors`, `shared`, `torn`, `torn-sendfile`, `zeros-sendfile` |
| `n-kills` | 0222bd1 | 817,512 | 88,171 | 22 | 2,440 | 4.46 | `far-fence` |
| `h-daemon` | 0222bd1 | 1,342,621 | 128,105 | 30 | 102 | 4.61 | `available`, `fresh`, `poisoned`, `torn-sendfile`, `unmounted`, `zeros-sendfile` |
| `p-users` | 0222bd1 | 551,478 | 53,114 | 4 | 54 | 3.89 | none |
| `o-spans` | ba7f1f9 | 677,345 | 73,688 | 30 | 29 | 3.83 | none |
| `a-takeover` | ba7f1f9 | 1,512,256 | 144,828 | 28 | 497 | 4.09 | `available`, `poisoned`, `torn-sendfile`, `zeros-sendfile` |
| `r-dovecot` | e443c4d | 256,132 | 22,641 | 21 | 34 | 3.82 | `takeover` |
| `b-full` | 62764c0 | 1,580,727 | 147,312 | 24 | 260 | 3.93 | `zeros-sendfile` |
| `k-power` | 62764c0 | 467,815 | 57,465 | 123 | 1,988 | 4.42 | `available`, `heals`, `unproven` |
| `d-disks` | 4c393e4 | 1,789,235 | 175,178 | 33 | 586 | 4.68 | `zeros-sendfile` |
| `k-power` | 0bc6e88 | 828,389 | 98,498 | 123 | 2,933 | 4.50 | `available` |
| `q-upgrade` | 0bc6e88 | 1,391,503 | 132,409 | 28 | 195 | 4.51 | `available`, `shared`, `torn`, `torn-sendfile`, `zeros-sendfile` |
| `f-map` | 58f1e2d | 1,528,493 | 151,229 | 19 | 292 | 4.20 | `available`, `errors`, `poisoned`, `zeros-sendfile` |
| `random-plan 170501 170 all` | c05d3f5 | 927,906 | 78,448 | 27 | 1,041 | 4.59 | `available` |
| `i-media` | 6560fd7 | 1,279,261 | 130,160 | 11 | 236 | 4.06 | `zeros-sendfile` |
| `0-calm-all` | 6560fd7 | 189,738 | 17,329 | 0 | 52 | 0.50 | `zeros-sendfile` |
| `e-operator` | efd5e7b | 1,760,087 | 164,509 | 16 | 212 | 4.59 | `zeros-sendfile` |
| `r-dovecot` | efd5e7b | 285,235 | 29,770 | 21 | 32 | 3.82 | none |
| `random-plan 170502 150 all` | 0111a1b | 844,806 | 71,883 | 19 | 702 | 5.40 | `available`, `deadline` |
| `short plan, below` | 0111a1b | 363,811 | 36,245 | 7 | 1,402 | 4.33 | `available` |

The short plan has the clients of `n-kills`, as root, and lasts 72 s. It has that plan's first three cuts, a pause of 4 s, a killed daemon, and two killed supervisors.

After 0bc6e88, the product changed only in `primary/lock_files.rs` and in the backups' lock, up to 0111a1b. Nothing later was checked.

**The upgrade** started from the binaries of 3d6dfa5. All five nodes were upgraded under load, three were rolled back, the mixed cluster suffered faults, and they were upgraded again, one by a crash.
`doctor` and `finalize` succeeded, and nothing was lost then or in the kills and the power cut that followed. `shared`, `torn` and `errors` there are on nodes or in processes that still ran the old release, or from before those fixes.

**Dovecot** ran on all five nodes with Maildir. In two runs, 87,792 UIDs were compared across 42 faults. No accepted message was lost, doubled or renumbered.
The `takeover` in its first run was a mistake in our new plan: each volume had writers only on its own node, and another client's fsyncs went on throughout that gap. The plan now has a writer on another node.

**The self-test** caught all 43 mutations: 29 in a calm run of 3d6dfa5, and the 14 new ones in a calm run of 6560fd7. It ignores the rules that those runs break by themselves.

## What the additions catch on 3d6dfa5

| addition | plan | rule | known bug |
| --- | --- | --- | --- |
| Writers killed within a call | `n-kills` | `prefix` | E1, once the plan's cuts ended just after the takeover |
| Locks in another volume | `n-kills` | `far-lock`, `far-fence` | U1, in one run of three; and the new bug above |
| Two volumes across a daemon's crash | `o-spans` | `gap` | P2. **It did not catch P1.** |
| A node with an old map | `p-users` | `hidden` | E2, in both forms |
| Several users | `p-users` | `private`, `available` | E5 and E6 |
| Dovecot's UIDs | `r-dovecot` | `uid` | T1, twice in 21 faults |

Apart from `far-fence`, none of these showed on the new code. The run of `n-kills` there had the final cuts.

## Verdicts

"Held" means that these runs showed no breach. It is no proof, and it does not clear [the known issues](../../docs/known-issues.md), whose directed cases break many of the same promises. Those remain bugs.

| promise | verdict | |
| --- | --- | --- |
| B1 | held | In every volume that could be read back. See breach 1. |
| B2, B5, B7, B13 | held | |
| B3 | **broken** | Breaches 2 and 4. It held for the bytes that `read` gave. |
| B4 | **broken** | Breach 4. It held for `read`. |
| B6, D24 | **broken** | Breach 8. The crowd that broke them before was not run. |
| B8 | held | At most 0.22 s after the lease's end, apart from the mistaken plan. |
| B9, B10, B11, B14 | not checked | |
| B12 | held | For pauses of up to 38 s. A million blocks were not checked. |
| D1, D2, D3, D4, D5, D7 | held | D4 only for one process's changes. |
| D6 | **broken** | For `sendfile` on the bare mount, as the documents admit. It held for `read`, and for `sendfile` under the new library. |
| D8 | **broken** | Breach 2. |
| D9, D11, D12, D13, D14 | held | D9 only for `O_EXCL`. |
| D10, D15, D21 | not checked | Dovecot's workers were killed in place of `EIO`, but no rule judged that. |
| D16, D19 | held | After the fix of `far-fence`, and on few runs since. |
| D17 | **broken** | Breach 6 ends the sessions of sound nodes. Nobody was stuck. The order of waiters was not checked. |
| D18, D20 | held | |
| D22, D23 | **broken** | Breaches 2 and 3. |
| D25, D27, D28, D29, D30, D31, D34 | held | |
| D26 | **broken** | Breaches 5 and 6. |
| D32 | **broken** | Breach 5. No loss was silent. |
| D33 | held | After the fix of the `ENOENT` above, in two kills of a supervisor. A killed invalidator was not checked. |
| D35, D36, D37, D39, D41 | not checked | |
| D38 | **broken** | Breach 1. It held in `d-disks`. |
| D40, D42, D44, D46 | held | |
| D43 | **broken** | Breach 7. Rolling back and finalizing held, and so did reloads of the new code. |
| D45 | held | |
| D47, D48, D49, D50, D52 | not checked | |
| D51 | held | For Dovecot 2.3 with Maildir. Postfix, mdbox and migration were not checked. |
| D53 | held | With `/` down. Racks were not checked. |
| D54, D56 | not checked | |
| D55 | held | For file permissions, the sticky bit and a user's share of locks. The rest was not checked. |
| X1 | held | No stale page after a pause, a cut or a kill. The README lists cases that remain. |
| X2, X12 | **broken** | Breaches 4 and 6. |
| X3 | held | For plain `RWF_APPEND`. io_uring and shared mappings were not checked. |
| X4, X5, X7, X10, X11 | not checked | |
| X6 | held | One takeover while etcd's leader was frozen. |
| X8, X9 | **broken** | As the documents admit. The judge excuses both. |

## Not run

The plans `c-rot`, `g-slow`, `j-settings`, `l-burst` and `m-crowd`; the schedules of `scripts/audit` other than `upgrade`; Dovecot with mdbox, and with expunges;
and the directed cases of `testing/reproductions`. The next check should begin with these, and with `h-daemon`, `n-kills` and `k-power` on the final code.
