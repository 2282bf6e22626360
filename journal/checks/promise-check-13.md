# The thirteenth check of the promises

**This check only read code. It ran no audit and no reproducer, and recorded no call.** The full test suite needed the machine to itself, and had not ended when the time for the check was over.
So no promise has a verdict from it, and the final code has still not been audited. [The twelfth check](promise-check-12.md) has the last runs, and J26 stays open.

The reviewer wrote none of the code, and read it at 197ef40a.

## What the reading found

| subject | promise | found |
| --- | --- | --- |
| `restore --removed-since` | A time is in the zone where it is typed, also with `--remote`. | Only `--at` was converted, so a server in another zone could silently leave out hours of removed mail. e9710a76 converts both. |
| | D50: a restore is whole, or says that it is not. | It drops a removal whose path is the restored path itself. Unless that path is a whole volume, it also drops the files of an emptied directory that a rename has replaced. It gives no warning. This is RS1, which is open and has not been reproduced. |
| `emberfs roll` | D43, D84 | The runbook said that it waits for `healthy` and the new release. It waits only for a new daemon and the next server's `ok-to-stop`, so it can succeed although the last server is sick. The runbook now says so. |
| | | `--wait` does not limit an `ssh` that hangs. A roll that is resumed leaves cordoned the nodes that the failed one had cordoned, which only the first error mentions. |
| `undelete` in batches | D75, D55 | Nothing in a command that runs to its end, and only trusted users can send a batch. A batch no longer fills `new` before `cur`. So after an interruption, the next command may pass over a message's link in `new` if its other link is back in `cur`. It then prints a note. |
| Lock families (07f73333, 377c5d11, bbfe737c) | D62, D148 | Nothing. A wrap of pids errs towards fencing. The time of a loser's error does not outlast a daemon, but the next daemon appears to fence such a process again. |
| No deferring for a fenced process (83c5588f) | D155 | Nothing. The change only makes more calls wait for their commits. |

## What is still to be run

- Random plans with new seeds and both kinds of clock, with and without `all` and `thin`, and at the target's 1,667 fsyncs a second on each node.
- `thin`, `thin-sites`, `deferring` and `families` on the release programs, and `crowds`, which has never passed.
- `q-upgrade` from release 0.5, which no check has run.
- On real programs: RS1; `undelete` of hard-linked mail while it is killed, or its primary is cut off; and children that are started in the same tick as a holder's error or unlock, across a restart of the daemon.

## What was run afterwards

We then ran two of the prepared audits and one reproducer, on the release build of e9710a76. Each audit had ten cores, beside other tests.

| run | calls | verdict |
| --- | --- | --- |
| `q-upgrade`, from release 0.5 | 1.83 million | Passed. The longest wait was 3.51 s. |
| `crowds` | 476,000 | **Failed.** One listing took 5.14 s. The rule `crowd` broke five times on node 1, with about 3,650 files open and none wrong. No rule on losses or stale reads broke. Neither breach has been traced. |
| `--removed-since` of a file that was removed and made again | | **Confirmed** (RS1): it restores no removed file, gives no warning, and exits with 0. The same restore of its directory finds it. |
