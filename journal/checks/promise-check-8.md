# The eighth check of the promises

**The commit that was checked is ff418afa. Promises 1 to 4 held, and promise 5 did not.** Since [the seventh check](promise-check-7.md) came renewed cache entries, read-ahead, a shorter lease term, resumed rebuilds, splices and logged backups.
An independent review made 15 runs of [the audit](../../testing/audit/README.md), with 6,504,612 calls and 563,100 fsyncs across 291 faults and commands.
No fsynced write was lost, no lock had two holders, and every volume healed. Reads were stale only where `confirm_within_ms` allows it. No failed run was repeated.

The machine was starved: its 32 cores had a load average of 100 to 170. "Held" means that these runs showed no breach, which is not a proof.
Meanwhile, readers of the code found wrong answers in the same commit that no run reached: after `volume set-top`, in a backup after all disks had gone back, and in changes that outlasted a lock in another volume.
**Their fixes, and all other later commits, were not checked here.**

## The runs

All had the release build. The last two random plans also had the new clients. The counts leave out two later runs of `1-short`: the untrusted one passed, and the trusted one gave finding 6.

| plan | clock | calls | fsyncs | faults | longest call, s | rules broken, and how often |
| --- | --- | --- | --- | --- | --- | --- |
| `random-plan 1847801 120 all` | trusted | 580,429 | 49,920 | 24 | 4.75 | `available` 9, `unheard` 1 |
| `random-plan 1847802 120 all`, `OWN_CLOCKS` | untrusted | 393,379 | 44,481 | 27 | 5.20 | `available` 1, `deadline` 3, `unheard` 26 |
| `random-plan 1847803 120 all`, a term of 1 s | trusted | 658,435 | 56,127 | 23 | 4.06 | `unheard` 2 |
| `random-plan 1847804 120 all`, `OWN_CLOCKS`, a term of 1 s | untrusted | 447,026 | 49,740 | 23 | 4.42 | `unheard` 53 |
| `short-lease` | trusted | 460,334 | 34,599 | 19 | 3.45 | see below |
| `renewals` | trusted | 543,349 | 18,947 | 13 | 4.45 | |
| `spools` | stopped | 257,484 | 19,833 | 14 | 3.89 | |
| `spools`, `confirm_within_ms = 200` | stopped | 283,526 | 20,064 | 14 | 3.80 | 45 stale answers, as documented; see below |
| `backups` | trusted | 337,538 | 25,815 | 4 | 4.20 | |
| `splices` | trusted | 421,365 | 29,725 | 21 | 3.75 | see below |
| `resumes` | trusted | 342,960 | 25,732 | 5 | 3.19 | |
| `q-upgrade`, from 318cf4c3 | trusted | 1,298,545 | 135,351 | 65 | 4.24 | |
| `r-dovecot`, its first 134 s | trusted | 213,886 | 30,037 | 24 | 4.11 | |
| `x-expunges`, its first 120 s, with mdbox and `OWN_CLOCKS` | untrusted | 103,131 | 6,010 | 15 | 4.18 | `uid` 1 |
| `0-calm` | trusted | 163,225 | 16,719 | 0 | 0.04 | |

The audit now judges listings, blocks that were read ahead, dropped credentials, appends to a replaced name, and restored backups. The self-test's ten new mutations were caught.
The audit itself was wrong three times. The first two corrections loosen it, and so need another reader.

- In `short-lease`, three clients got `ESTALE` for a file that had lost its name while their node was away for a lease term. The documents allow that, but the checker did only for reads.
- With `confirm_within_ms`, one fsync was told of a paused node that had just asked for the file's lock. The checker allows that only with a trusted clock, and was right: [the error was needless, and has since been fixed](../numbered-losses.md#a-needless-error-among-guests).
- In `splices`, three calls of `fsck --all` named no mount, and were refused since they saw several. The nodes found the damage by themselves, and the final `fsck`s passed. Such a refusal now breaks `unproven`.

## The verdicts

The ids are those of [the list](../../testing/audit/promises.md), in which D113 to D125 and X18 are new.

| promises | verdict | evidence |
| --- | --- | --- |
| B1, D3, D4, D38, D57, D59: durable | Held | Only 67 unsynced changes were lost, so `covered` had little to judge. |
| B2, D2, D5, D7 to D9, D12 to D14, D19, D20, D32, D61 | Held | Every loss was a suffix. |
| B3, B4, B7, B13, D1, D6, D11, D22, D23, D40, D64 | Held | 2,266,131 reads, 354,821 `sendfile`s and 354,737 `splice`s |
| B5, B12: rejoin | Held | 69,998 reads just after a return, of what had changed meanwhile |
| B8, D25, D27, D28, D42 | Held | Each of 48 timed takeovers ended within 3.25 s of its fault. |
| D16 to D18, D60, D62: locks; D55 for file permissions | Held | But see above for D60. |
| D104, D105, D113: polls | Held | 600 pollers with the library stayed on a primary that was cut off, frozen, reloaded and killed. We did not count the polls that a process answered. |
| D114: listings and read-ahead | Held | 111,559 listings and lookups, and some 150,000 reads of one block after another |
| D115: credentials | Held | A busy process gave up its rights 5,405 times, half of them without libc. |
| D39, D63, D101, D102, D116: guests | Held | 44,026 opens for appending to a name that kept being replaced, with all kinds of clock |
| D85, D103: `confirm_within_ms` with stopped clocks | Held | With 200 ms, each stale call began within 160 ms of its node's waking. Nothing confirmed was lost. This run is also the control for the one before it. |
| D117: a term of 1 s | Held | In `short-lease`, no volume went without an fsync for over 1.18 s. Half the clients used the bare mount. |
| D35, D36, D119: splices | Held | Three nodes in turn spliced an index of 18 MB, each with one gap. All 35,000 old files were right after a loss of all power. |
| D49, D120, D121: backups | Held | All 28 were restored and judged, 26 of them incremental. Nothing shows which used the change log. An erased user was gone from the mount and from an earlier backup. |
| D43, D77, D88: upgrade and rollback | Held | |
| D51, D73: Dovecot | Held, but for finding 5 | 23,312 UIDs and 412 expunges. No accepted message was lost or doubled. mdbox rebuilt one more index, when a node was paused. |
| D44, D100, **D118: rebuilds** | **Not as documented** | Finding 4. Rebuilds did resume after changes of primary and a killed daemon, and all 750 MB were right. |
| **D80, D123: inotify** | **Late** | Finding 3. No event is known to be lost, and none named a change that was lost. |
| **B6, D24, D68: five seconds** | **Broken** | Finding 1, only for renames |
| **D26, D58, D69, D71** | **Broken** by needless errors | Findings 2 and 6 |
| All others, among them D122, D124 and D125 | Not checked | No run had slow disks, sites or a burst, or lasted until a purge. |

## Findings

1. **Three renames on the bare mount took 5.0 to 5.2 s (Y6).** One node had crashed, and a second lost its daemon a second later. On the node that we traced, they queued behind a rename that took 4.5 s.
2. **Ten calls failed on sound volumes.** Nine came 4.5 to 5.6 s after a node was cut off, with a pause of another node in between. The logs name waits for a lease, a shared deadline (Y8), and the fences that followed.
   The tenth was a reload that fenced the holder of a lock file, a second after another daemon was killed. Calls on that volume had been unanswered for 0.4 s when the daemon stopped, which matches K49.
3. **inotify was up to 17 s late (Y2).** In the two watchers that we traced, each event took some tenths of a second. In 79 of the 82 cases, the name or a rescan did come.
   In the other three, the watcher's node crashed after 13 to 14 s, having reported later changes. We infer that their rescans were still waiting, since those go to the back of a queue that was 10 s long.
4. **A rebuild started afresh when its new node paused for 5 s.** The runbook promised that it would outlast a reboot of ten minutes. The planner [waits only a tenth of the time spent](../rebuilds.md#resuming), which was 30 s. The runbook now says so.
5. **An `APPEND` gave a `UIDVALIDITY` of 0, before any fault.** Five sessions were making one new mdbox. One got `EDEADLK` and panicked, and Dovecot then rebuilt the indexes. That is Dovecot's own race:
   on tmpfs without emberfs, with each lock delayed by up to 20 ms, 2 of 66 new mailboxes gave that answer and two others that panic. It is now among [the known issues](../../docs/known-issues.md#smaller-bugs).
6. **Two fsyncs failed needlessly after one pause (Y12).** The paused node had last written the file 1.7 s before, and had read it through the primary 0.8 s before. `LeaseTable::grant` counts a holder's read as a use of its write lease,
   so the primary had not yet recalled that as idle. We found this in the tapes and the code, and have not repeated it. Since this check, a read no longer counts.
