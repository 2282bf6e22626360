# Attacks on a damaged standby, restores and mixed releases

A tester who wrote none of this code aimed faults at it on real processes, at e6bd4956 and e72c3c67, which differ by a comment. They were quick builds on four cores of an
overloaded machine, so no time here is a measurement. Each row is one run, unless it says otherwise. No confirmed write was lost, and no answer was wrong.

| what | what was done | what held |
| --- | --- | --- |
| A standby past damage (SR1) | Two runs, with 20 backups in all. Blocks were damaged on every copy, and those files were renamed, linked, replaced, truncated and written. Followers were killed, and drills forced comparisons. | While a damaged file remained the state was `damaged`, and only such files differed. After their repair it was `whole`, and equal in bytes, modes, links and times. |
| The way back to a damaged cluster | The old cluster had lost a block of a file that the promoted one had kept. | It set the file aside and fetched the sound one, which all three nodes then read. |
| `backup run` without a scan of the index | That scan only looked for a restore's markers, and never chose what to save. A restore in place was killed. | Three backups warned of it, two of them `--quick`. The first after its end did not, and restored exactly. |
| A restore's groups | 6,000 files. Its own node was killed, or the primary, or all three, or the command, and once its node was paused. | No named file was torn. Each restore ended equal, by itself or with `--overwrite`. |
| Revocation without a restart | `disconnect.sh` ran 40 times against one member without TLS, beside mail and 12 new volumes. The test of a revoked certificate's open connections was run too. | No call or command failed, all 1,653 files were there, and etcd was never restarted. That test passed. |
| A thin copy that becomes full (TH9) | Eight times a node with a former thin copy's disk was made the primary, while it or the old primary was killed twice. Five more moves came while a thin copy was being made or had its seat. | Every file was right with the old primary dead. After the eight, `fsck` agreed. A seated thin copy refuses the move. |
| Messages beside release 0.5 | Two audits of 110 s with one plan: both releases led, with kills, a pause, a loss of power and a rollback. | See below. The 12 tests in `last_release` and `migration` passed. |
| Callers that do not yield to a backup | A build that sets processors aside from 4 on, instead of 16. Callers were pinned inside and outside that share, and `backup run` to three sets, with the share idle and busy. | Every byte was right, and no fsync took over 17 ms. A busy share slows a small backup from 0.3 s to 4, as it does at 54397479. |

## What did not hold, or is unproved

- **The first mixed audit failed** `available` 3 times and `deadline` 7 times, with a longest wait of 5.66 s. It broke no rule of safety. Two standby runs shared its four cores,
  at a load of 170. The second had them to itself, at a load of 64, and passed. So starvation is the likely cause, but release 0.5 alone was not tried under the same load.
- **A comparison drops a standby's sound copy of a damaged file that has been moved since the last step.** A step by the difference keeps it. Drills showed this, with up to six names in a step.
  The state is `damaged`, and the manual says "missing or older". The bytes are then only in earlier backups.
- **"No node answers" in the two `finalizing_from` tests** did not come back in 11 runs, up to four at once. `finalize` says it if no node has answered its one survey in 4.2 s, or if all have refused.
  It has then changed nothing. The cause is still unproved.

Not tried: lost rows of the index on real programs, SR5, MF9, a loss of power during a restore, and a machine with 16 processors or with some offline.
