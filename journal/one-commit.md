# A delivery's fourth commit, and a delivery with only one

> - **Problem.** A Dovecot delivery waits for four commits. Three are its own syncs, and the target was three.
> - **Options.** Let the index's files close without a debt. Have LMTP write no cache. Have LMTP sync nothing.
> - **Decision.** The fourth commit stays, since it protects accepted mail. `one-commit.conf` drops the other three, and is off by default.

## The fourth commit is needed

After its last sync, a delivery writes to the index's log twice, and closes it. That close leaves [a debt](deferring.md), which the reply pays.
Dovecot does not sync the log, and can rebuild it from the Maildir. So we let a program name such files, whose closes then left no debt ([the patch](rebuildable-files.patch), 40 lines).
We expected that to be as safe as ext4.

Before measuring it, we cut the log of Dovecot 2.3.19 back to before the two writes, or between them, on a local disk. That is what a lost primary would leave.
We did so in 48 ways: with the message in `new` or `cur`, with or without its cache, at once or 3 s later, and followed by a delivery, an `APPEND` or nothing.

| the log has | then a delivery, or nothing | then an `APPEND` |
| --- | --- | --- |
| neither write | right | right |
| only the first | right | **Both messages get one UID**, in all 8 ways. |

The first write says that the index has seen the list of UIDs, and the second adds the message. An `APPEND` trusts the first, and does not read the list. Its answer then names the delivered message,
which is shown with the appended one's subject. The next `SELECT` gives the appended one a new UID, without a new `UIDVALIDITY`. A client that replaces its draft would expunge the delivered mail.

Today that state can follow only a delivery that was not accepted, whose sender tries again. With the patch it could follow one that was. On ext4 the two writes nearly always share a page,
but here any other process's fsync can commit the first alone. **So the patch is rejected.** Case DF2 now fails if a delivery is accepted without its index. It caught the patch with Dovecot 2.4, and in that one run missed it with 2.3.

## The other three are not

A volume commits in order, so a fault leaves some prefix of a delivery's changes, with or without its syncs. And Dovecot renames or closes every file that it has written before it replies. So with `mail_fsync = never`
the same states can follow a fault, and the reply still waits for all of it. Without the library, each of those calls waits for its own commit.

| commits and round trips of a delivery | the example | with `one-commit.conf` | and LMTP writes no cache |
| --- | --- | --- | --- |
| on the primary | 4, 4 | 1, 1 | |
| in a guest | 4, 4 | 1, 1 | |
| on another node | 13, 35 | 13, 32 | about 11, 27, from a trace |

The last column has `mail_never_cache_fields = *`. It still misses 25, and a client's first listing would then have to open each message, so no example has it.

These are three runs of `scripts/scorecard --only local,disk,dovecot`, without and then with `--one-commit`, on 32 idle cores. The nodes were a release build of 54397479. ext4 has no journal, and always keeps its syncs.

| | the example | with `one-commit.conf` |
| --- | --- | --- |
| deliveries a second | 1,298, 1,401, 1,405 | 1,707, 1,874, 1,749 |
| ext4 beside it | 1,978, 1,497, 1,508 | 1,999, 1,564, 1,411 |
| the ratio, whose target is 1.2 | **0.66, 0.94, 0.93** | **0.85**, 1.20, 1.24 |
| p50 in ms | 5.8, 5.5, 5.4 | 4.4, 4.1, 4.2 |
| p99 | 10.4, 9.7, 10.3 | 8.6, 7.4, 12.2 |

So three commits were a quarter of a delivery. A profile of the rest, on a busy machine, was flat: Dovecot's processes had 56%, a ninth of that in the library, and the engine 35%.

The file is off because it loses mail on any other file system, and a migration has homes on both. Dovecot cannot make the setting depend on where a home is.
It is only for Maildir. An mdbox delivery ends with writes to its index, and without a debt a lost one shows only as an error of `close`, which we have not shown that Dovecot heeds.
The benchmarks never give it to the local disk, and its figures are reported apart.

## The attack

Someone else ran Dovecot 2.3 with it on three servers, one of them without the library, with three recipients in different volumes for each message, and Sieve. Each run had nine faults: cuts, losses of power, crashes and a quota.
All 3,596 accepted deliveries were there once and whole, and so were 1,497 in guests. Case DF2 covers 2.4. Sieve's `redirect` and `vacation` were not run.
