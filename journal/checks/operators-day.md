# The operator's day, from the manual alone

A model that had not read the code, the tests or the journal did the daily jobs on a release build of 7ee82d75. It had the README, `docs/`, the examples,
the packaging and `--help`. Afterwards it read the code, and made the fixes below. No person has made this trial.

Four servers were namespaces on one busy machine, with a real etcd and Dovecot 2.3. etcd had no TLS, and the repository was a directory. There was no ssh or systemd,
so their commands were given directly, and a reboot was a stop and a start of the node and Dovecot. No Prometheus ran: the quota's alert was judged by its metrics. Exim and OpenSMTPD were not tried.

## What worked as written

- Expunged messages and a removed home came back, and Dovecot showed them.
- No restore and no `undelete` brought an erased user back. After the full backup and the prune, `erase --status` succeeded.
- An interrupted restore of 39,951 files was finished with `--overwrite`, showed a bar, and matched the original.
- `du` named the largest homes and folders.
- Sieve and ManageSieve worked, and POP3 and POP3S through each server. A fourth server joined with no restart of Dovecot.
- Of some 40 edits of the configuration, the doctor refused every wrong address, identity, repository and key.
- `disk add`, `age`, `drain` and `replace` worked. `ok-to-stop` refused beside a failed disk or a stopped node. A delivery succeeded during each of three reboots.
- Files were also saved as editors save them: 30 forms of `config.toml`, 10 of the backup's key and 23 of `emberfs-hosts`. No form of the first two caused a crash, and each refusal named the file or the setting.

## What did not

| what happened | outcome |
| --- | --- |
| **`journal_mb = "2G"` on a disk of 1.5 GB passed the doctor.** After the reload no daemon could start, and the mount gave `EIO`. | Refused. A daemon that fails to start with changed settings now has the next one use the previous settings. |
| **`plaintext = true` on one node passed too**, and cut that node off. `cache_mb = "1T"` got only a warning. | Both are refused. |
| **A deleted IMAP folder came back as `..DOVECOT-TRASHED`**, which Dovecot hides. The command reported success. | Each folder returns as `Undeleted-N`. Renaming alone failed its test, since the folder's index says that it is deleted. So the index stays in the trash. |
| The runbook said to clear `\Deleted`, but not how. Its homes differ from the deployment guide's, and nothing said how to find one. | It has both commands. |
| `status --cluster` said only "healthy" of a volume at 172% of its quota. | It names volumes from 90%. |
| `# 1=10.0.0.9` in `emberfs-hosts` still routed users there. Quoted addresses failed every routed lookup. | Comments and quotes are ignored. |
| `--since` refused `yesterday`, `1h`, `an hour ago` and `20:00`. It took `60` for 1970, and accepted tomorrow. `1M` meant a month. | The first four work, and the others are refused with advice. `2pm` and `last week` are still refused. |
| `--wait 10m`, `--journal-mb 64M`, `"7 Days"`, `--keep-deleted off` and `volume set mail/*` were refused. | They work. |
| Repeating an interrupted restore advised an empty directory. | It says how to resume. |
| `undelete` above the mail volumes said only that `/` keeps no removed files. | It says that each volume needs a command. |
| `--help` said that Postfix needs `--dirsync`, and the manual that it does not. The columns of `backup list` were out of line. | Corrected. |
| A new node did not get the others' `--mount` and `--data-dir`. After `disk replace`, the new disk was listed as empty. Not even root could remove a stopped node's mount point. | The manual says so. |
| The runbook has 29 sections, with the daily jobs among the disasters. | It has an index. It did not get shorter. |
| `backup run` takes paths in the mount, and `list`, `prune` and `restore` paths without it. | Left. Their errors say so, and with a mount at `/mail` a guess could prune the wrong volume. |
| An edited `data_dir` gets the right warning, but also a failure that blames `listen`. | The failure now names `data_dir`, and still refuses the reload. |
| `erase` took 70 s for 41,000 files on the busy machine. On eight idle cores it removes about 1,700 a second. | Left. It removes them through the mount, with a commit for each. |
| `du -sh`, `ok-to-stop mail3` and `erase --dry-run` are refused. `disk add` adds the disks before one that it refuses, without saying so. | Left. |

`testing/system/tests/backup/runbook.rs` now runs the runbook's commands for lost mail, space, a lost cluster and a setting. `erase.rs` and `guides.sh` already ran those of the other two jobs.
[The figures](../operators-day.md#with-the-release-build) are on the page of the design.
