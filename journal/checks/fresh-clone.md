# A fresh clone, its packages, and the last changes for operators

This check used release builds of 495c22b1, on one overloaded machine, so it has no figures for speed.

## The README's commands

`make demo`, `make run`, the five commands that it suggests, and `make deb` worked in a new clone, which compiled its own RocksDB. The machine already had the Debian packages and Rust.
Both packages were then installed in an overlay, with the source hidden. `--version`, `doctor`, `dev`, `exec` and `demo` worked. Every document and example was there, and so was
each file that a document links to. systemd verified the units, but did not run them.

## What was tried

| change | trials | result |
| --- | --- | --- |
| The fallback to the previous settings | 18 edits, 38 new daemons, and a synced append after each | The node came back each time, and no append was lost. |
| Times and sizes | 16 durations, 7 sizes, and 27 times in each of two zones | Each was accepted or refused with advice. `yesterday at 9:05` and the output of `date` are refused. |
| Restoring directories through the library | 1,570 directories with odd names, owners, modes and times, restored to 10 targets | Names, modes, modification times and owners matched. The trials included a set-group-id parent, 256 descriptors, `--overwrite`, and a user other than root, who gets no owners. |
| Undeleting folders | Four folders deleted by IMAP, and four runs of `undelete` | Dovecot showed every message. |
| The example's new userdb | Eight forms of a user's line | Two bounced their mail, and one stored it elsewhere. |

Three restores were killed, but too early to have left a file, so resuming was not tried. Nor was a crash just after a restore.

## What was found

| what happened | outcome |
| --- | --- |
| **A user whose line names an unknown owner, or uid 0, got `550 User doesn't exist`.** With only the static userdb, as before, the mail was delivered. Dovecot's userdb drops such a line, and shares the parsed file with the passdb. | The userdb spells the path differently, so the file is parsed twice. `guides.sh` has such a user. |
| A line with `userdb_mail` stores that user's mail outside emberfs. It does so with the static userdb too. | The guide says so. |
| Once `Undeleted-N` has been renamed, `undelete` brings the folder back again. Nothing is lost. | The runbook says so. |
| The manual did not say what shared login processes risk. | `mail.md` does, and the changelog and `SECURITY.md` link to it. |
| After an edit of `data_dir`, the doctor blamed `listen`. | It names `data_dir`. It still blames `listen` after an edit of `runtime_dir`, beside the right warning. |
| A daemon was killed within 10 s of falling back, with the file still unusable. The two failed starts counted towards the supervisor's backoff, and the node was away for 5.9 s. | Left. It was seen once, and takes three ends of a daemon in a row. |
