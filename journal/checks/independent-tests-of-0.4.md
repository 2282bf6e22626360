# Independent tests of release 0.4, and of its first fixes

Each test ran the unchanged programs as separate processes on Linux 6.18, and repeated each find with a control. The machine was overloaded throughout, so slow calls are only leads.

## At 1156deb3

| part | finds | what held |
| --- | --- | --- |
| The core and its disks | NC1 to NC7. NC1 is a loss. | Six runs with 1,351,042 calls and 112,890 fsyncs, under delays, XFS, damage and faults of etcd's members, with both kinds of clock. Nothing confirmed was lost, and no read was stale. Some writers went on after each error. |
| Clients and mail servers | NL1 to NL8. Five are losses. | Exim and OpenSMTPD kept 8,793 messages through 42 faults. Ordinary users with locks in four volumes lost none of 39,429 synced changes in 93 faults. POP3 and Sieve had 5,546 deliveries in 116 faults. |
| The operator's tools | NT1 to NT12. Five are losses, none of them of live mail. | 16 power cuts around a restore, and 57 of the repository's disk. Erasing mail in packs. Eleven of twelve random sequences of commands matched a model, and the other met NT9. |

Four of the core's six runs had calls of over 5 s, the longest 7.2 s, and five had errors that the fault model does not allow. No run drew a pause, so no clock was stopped.
Their records had no old or empty disk, shared offset, signal handler, `exec`, quota or backup. Keys, upgrades and `migrate` were only read.

Neither J2 nor J3 lost anything within the promises. J2's race is real without conditional writes, but cost nothing while listings were exact.

### Leads

- Calls that spanned two restarts of their daemon, for one damaged index, took up to 7.2 s.
- A node with a slow link gave `EIO` to writers on sound nodes, in a volume of which it had no copy.
- With a term of 1 s, two creates took 5.3 and 5.6 s.
- A watcher twice got neither an event nor a rescan, soon after a link had been slow.
- From reading: a node whose replay is 200 ms late after a takeover loses its locks. A new `journal_mb` voids the restart proof.
- POP3 twice missed a message just after an invalidator was killed, and two deliveries ran the previous Sieve script.
- Y24: `reloads_in_quick_succession_fail_no_call` failed in two runs of three under load. A call is charged for a restart that ended within the last 750 ms, so four slow reloads count as one outage.
- With seven clusters and several builds on seven cores, both runs of `every_promise_holds_through_every_kind_of_fault` had calls of 5.01 to 5.16 s. One ended early, since two nodes took their disks for slow.

## Of the first fixes

Each group of fixes was tested by a check that had not written it. Most finds were regressions, or places where two fixes met.

| group, and its programs | finds | what held |
| --- | --- | --- |
| Restores and `undelete`, 3b87add7 | AR1 to AR7 | Backups of 0.3 and 0.4 restore whole. Nineteen restores under faults published no wrong file. |
| Fences and full tables, 76abf206 | AF1 to AF7 | Nine rolling upgrades and rollbacks with 1156deb3 kept every open file and lock. None of 37,348 synced updates was lost in 25 faults. |
| Disks, give-ups and the mail examples, 76abf206 | AH1 to AH7 | The runbook's other steps for sites, nodes, disks and a restored etcd |
| The library, 61596be8 | AL1 to AL6 | `close` reported every lost write. Upgrades and rollbacks with both libraries left no wrong file in 28,871. |
| Read errors, backups and erasure, 61596be8 | AD1, AD2 | Bad sectors and a ruined index still heal. |

The repairs of those finds have had no independent test. Nor have the fixes of NL2 to NL4, NT7 to NT11, D2, AU1c and MA4c.
