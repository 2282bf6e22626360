# What the fixes cost, and what the first speed work gained

Each comparison is three runs of `scripts/scorecard` on an otherwise idle machine of 32 cores, alternating with release 0.3. Times are in ms.

## The fixes alone (cd7f24ba)

The classes of losses were measured together, not one by one. The host was busy in several runs, most in the third of 0.3.

| | 0.3 | cd7f24ba |
| --- | --- | --- |
| server's load, p99: disk | 3.6, 3.8, 3.7 | 3.4, 4.6, 4.6 |
| tmpfs | 5.2, 3.3, 61 | 1.9, 1.7, 1.7 |
| untrusted clock | 16, 21, 100 | 5.0, 5.0, 6.1 |
| Dovecot's deliveries a second: disk | 818, 747, 838 | 757, 567, 846 |
| tmpfs | 789, 902, 961 | 945, 967, 868 |
| untrusted clock | 176, 272, 237 | 268, 253, 262 |
| bare mount, appends: p50; p99 | 2.3, 2.3, 1.9; 5.3, 5.9, 5.6 | 2.6, 2.3, 2.1; 7.7, 5.5, 7.2 |

Committing before a change returns costs the bare mount's appends about a tenth at most, since each was followed by an fsync anyway. Programs that write
without syncing pay a commit for each call, which this load does not show. I do not credit the fixes with the lower tails on tmpfs: 0.3 had 1.3 to 1.9 on quieter hosts.

## With the speed work (9e1a2526)

The host was busy in the second run of 9e1a2526 and in the third of 0.3.

| | 0.3 | 9e1a2526 |
| --- | --- | --- |
| server's load, p99: disk | 3.7, 4.2, 6.3 | 4.0, 61, 2.7 |
| tmpfs | 1.5, 1.4, 1.9 | 0.72, 2.2, 0.78 |
| Dovecot's deliveries a second: disk | 1,245, 1,302, 773 | 1,343, 432, 1,280 |
| untrusted clock | 271, 303, 252 | 680, 348, 519 |

That run also found [the collapse beside busy cores](polling-when-busy.md).

## After that was mended (0551d09f)

[The manual](../docs/performance.md) has the figures. The tail on tmpfs is halved, and a guest's Dovecot runs 1.8 to 2.5 times as fast. Nothing moved on disk.

- **A lone writer got worse.** At 1,667 a second in one volume on disk, the p99 went from 0.82-1.12 to 1.32-1.58, and the worst second from 1.0-1.4 to 3.3-4.6.
  I did not trace it. The first suspect is that callers now sleep through a flush where they used to yield. The second is the short time slice of the engine
  thread, which shares its processor with the flusher.
- Beside busy cores the median is 0.22-0.26 against 0.56-0.75, but the p99 of 5 to 66 is worse than in the shorter trial.
- Appends at full speed in one volume ran at 14,973, 17,789 and 14,632 a second, against 16,388, 15,306 and 15,143.
- The hot file gave 61,121 appends a second in the one run that finished within my limit of 50 s for three loads, against 62,292 and 63,294 in two of 0.3.

## The published table of 0551d09f

| | release 0.3 | 0551d09f | ext4 beside 0551d09f | target |
| --- | --- | --- | --- | --- |
| write + fsync, p99 in ms: journals on disk | 3.2, 4.0, 3.5 | **3.0, 4.1, 3.1** | 1.5, 1.6, 1.4 | 0.7 of ext4 |
| journals on tmpfs | 1.9, 1.3, 1.6 | **0.92, 0.86, 0.78** | | 0.5 |
| on tmpfs, beside 9,000 processes that poll each second | | **1.2, 1.1, 2.0** | | 1.2 times the row above |
| on tmpfs, beside a loop at nice 19 on every core | 48, 15, 83 | **15, 66, 5.0** | | 1 |
| on disk, with an untrusted clock | 5.4, 4.1, 4.8 | 5.2, 3.6, 16 | | |
| the floor's p99 in ms: on disk; on tmpfs | | 0.82, 1.09, 1.08; 0.07, 0.07, 0.06 | | |
| the primary's cores, on disk | 3.2, 3.4, 3.4 | 4.4, 4.4, 4.3 | | |
| Dovecot's deliveries a second: journals on disk | 1,480, 1,279, 1,260 | **1,254, 1,294, 1,451** | 1,634, 1,739, 1,740 | 1.0 of ext4 |
| journals on tmpfs | 1,725, 1,625, 1,684 | **1,768, 1,561, 1,914** | | 1.5 of ext4 |
| on disk, with an untrusted clock | 255, 293, 293 | **451**, 732, 670 | | 0.35 of ext4 |
| 1,667 appends a second on the bare mount, p99 in ms | 4.6, 5.3, 4.9 | 5.6, 5.9, 5.4 | 1.1, 0.9, 1.1 | |
| 1,667 writes + fsyncs a second in one volume, p99 in ms (`scripts/compare --seconds 4 write`) | 1.12, 0.82, 0.90 | **1.58, 1.32, 1.38** | | the floor's: 0.93, 0.74, 0.84 |

## After the work on the tail on disk (7983b5b1 and 927005e5)

The second table is for 1,667 a second in one volume. In the third, the host was busy in the first two runs of 927005e5, and in the second of release 0.3.

| | release 0.3 | 7983b5b1 | ext4 beside 7983b5b1 | target |
| --- | --- | --- | --- | --- |
| write + fsync, p99 in ms: journals on disk | 3.5, 4.4, 3.9 | **1.8, 2.6, 2.2** | 1.4, 1.5, 3.5 | 0.7 of ext4 |
| journals on tmpfs | 1.5, 1.7, 1.7 | **0.52, 0.59, 0.54** | | 0.5 |
| on disk, with an untrusted clock | 4.7, 4.5, 4.2 | 3.3, 3.4, 4.5 | | |
| the floor's p99 in ms: on disk; on tmpfs | | 0.99, 1.05, 1.11; 0.06, 0.06, 0.06 | | |
| the primary's cores, on disk | 3.3, 3.5, 3.1 | 4.2, 4.2, 4.2 | | |
| Dovecot's deliveries a second: journals on disk | 1,246, 1,218, 1,348 | **1,561, 1,536, 1,482** | 1,677, 1,748, 1,537 | 1.0 of ext4 |
| journals on tmpfs | 1,624, 1,692, 1,560 | **2,051, 2,038, 1,951** | | 1.5 of ext4 |
| on disk, with an untrusted clock | 273, 272, 262 | 781, 697, 812 | | 0.35 of ext4 |
| 1,667 appends a second on the bare mount, p99 in ms | 5.9, 4.7, 6.7 | 4.8, 5.4, 5.1 | 1.3, 1.0, 1.0 | |

| p99 in ms | release 0.3 | 7983b5b1 | the floor beside 7983b5b1 | target |
| --- | --- | --- | --- | --- |
| write + fsync | 1.16, 2.71, 1.26 | **1.02, 0.96, 1.02** | 0.74, 0.86, 0.93 | the floor's |
| open, append, fsync, close | 1.12, 1.31, 1.47 | **1.08, 1.06, 1.09** | | 1.1 times that |

| | release 0.3 | 927005e5 | target |
| --- | --- | --- | --- |
| appends flat out, over ext4 | 0.99, 0.84, 0.90 | **0.89, 1.19, 1.07** | 1.5 |
| the Maildir mix flat out, over ext4 | 0.32, 0.45, 0.40 | **0.35, 0.48, 0.33** | 1.0 |
| write + fsync on tmpfs, p99 over the floor's | 4.9, 7.1, 5.6 | **8.5, 6.1, 6.1** | 2 |
| a delivery on disk with an untrusted clock, p99 over the floor's | 4.8, 3.0, 3.1 | **1.5**, 1.2, **2.0** | 1.4 |
| 5 s of small deliveries to 32 volumes, all on tmpfs, MB/s | 313, 261, 382 | **148, 304, 346** | 400 for a minute |
| mail beside that burst: p99, ms | 3.8, 12, 3.9 | **12, 2.9, 2.1** | 1 |
| its worst second, ms | 77, 109, 26 | **24**, 4.9, 4.1 | 5 |

## With a profile-guided build (ff418afa), on a busy host

These runs came first. We repeated them for [the manual](../docs/performance.md), because in five of the six our processors had waited 97 to 808 s for the host's.
The exception, the last run of ff418afa, met every target here. None of the three later runs met those on disk, although their host was as quiet, so one run proves little.

| | release 0.3 | ff418afa | ext4 beside ff418afa |
| --- | --- | --- | --- |
| write + fsync, p99 in ms: journals on disk | 16, 30, 12 | 6.8, 5.5, 1.26 | 7.0, 58, 1.99 |
| journals on tmpfs | 7.1, 2,525, 1.9 | 3.9, 2.9, 0.42 | |
| on disk, with an untrusted clock | 5,394, 1,085, 72 | 12, 12, 1.37 | |
| Dovecot's deliveries a second: journals on disk | 458, 915, 742 | 1,156, 1,036, 1,958 | 614, 599, 1,295 |
| journals on tmpfs | 769, 288, 1,285 | 1,324, 910, 2,399 | |
| on disk, with an untrusted clock | 112, 85, 62 | 392, 406, 1,026 | |

## The published tables of ff418afa

The server's runs lasted 5 s. In the second table, the host was busy in every run except the last of ff418afa.

| | release 0.3 | ff418afa | ext4 beside ff418afa | target |
| --- | --- | --- | --- | --- |
| write + fsync, p99 in ms: journals on disk | 5.5, 4.2, 3.9 | **3.2, 3.5, 1.5** | 1.7, 1.7, 1.6 | 0.7 of ext4 |
| its median | 0.76, 0.76, 0.75 | 0.54, 0.60, 0.51 | 0.59, 0.68, 0.48 | |
| p99, journals on tmpfs | 1.9, 1.6, 1.8 | **0.50, 0.56, 0.45** | | 0.5 |
| on disk, with an untrusted clock | 3.7, 5.0, 4.0 | 2.7, 2.0, 1.6 | | |
| the floor's p99 in ms: on disk; on tmpfs | | 1.00, 0.83, 0.91; 0.07, 0.04, 0.06 | | |
| the primary's cores, on disk | 3.9, 3.6, 3.4 | 4.2, 4.2, 4.2 | | |
| Dovecot's deliveries a second: journals on disk | 1,263, 1,250, 1,246 | **1,521, 1,501, 1,730** | 1,758, 1,648, 2,328 | 1.0 of ext4 |
| journals on tmpfs | 1,756, 1,520, 1,727 | **2,209, 1,794, 2,165** | | 1.5 of ext4 |
| on disk, with an untrusted clock | 297, 235, 304 | 847, 799, 1,024 | | 0.35 of ext4 |
| 1,667 appends a second on the bare mount, p99 in ms | 7.2, 6.1, 7.5 | 4.8, 5.0, 5.1 | 1.0, 1.0, 1.0 | |

| | release 0.3 | ff418afa | target |
| --- | --- | --- | --- |
| 1,667 a second on disk, p99 over the floor's: write + fsync | 2.8, 0.36, 1.4 | 1.3, 0.64, 0.90 | 1.0 |
| a whole delivery | 10, 0.29, 1.5 | 1.6, 3.2, 1.06 | 1.1 |
| a delivery with an untrusted clock | 13, 12, 5.0 | 1.4, 0.82, 2.0 | 1.4 |
| on tmpfs: write + fsync | 9.2, 135, 8.3 | 27, 10, 5.7 | 2 |
| a whole delivery | 26, 37, 18 | 23, 3.8, 8.0 | 3 |
| flat out, over ext4: appends | 0.60, 0.56, 0.71 | 1.38, 1.43, 1.40 | 1.5 |
| the Maildir mix | 0.43, 0.39, 0.31 | 1.01, 0.73, 0.65 | 1.0 |
| Dovecot's deliveries, 32 clients | 1.00, 1.59, 1.08 | 1.01, 0.72, 1.22 | 1.2 |
| Dovecot's IMAP mix, 32 clients | 0.85, 0.37, 0.79 | 0.74, 0.88, 0.93 | 1.2 |

Beside 10,000 pollers the p99 on tmpfs was 0.70, 0.66 and 0.57 ms. A minute's burst made 274 MB/s, with a p99 of 5.1 ms and a worst second of 41.
Part of that shortfall came from the virtual machine, whose host supplies memory slowly on its first use. Once we had touched the memory beforehand, 7ee82d75 made 360 MB/s for 20 s, with a p99 of 5.6 ms.

## The published table of ca98e050

One node was loaded, for 8 s. Each build had its own Dovecot example, and only that of ca98e050 had `mail_fsync = always`.

| | release 0.4.0 | ca98e050 | ext4 beside ca98e050 |
| --- | --- | --- | --- |
| write + fsync, p99 in ms: journals on disk | 1.8, 1.3, 3.8 | 2.2, 3.7, 3.5 | 1.8, 1.5, 2.4 |
| its median | 0.50, 0.52, 0.56 | 0.85, 1.01, 1.04 | 0.61, 0.53, 0.57 |
| p99, journals on tmpfs | 0.48, 0.50, 0.42 | 0.51, 0.60, 0.62 | |
| the primary's cores, on disk | 4.2, 4.2, 4.2 | 4.0, 4.1, 4.1 | |
| Dovecot's deliveries a second: journals on disk | 1,748, 1,720, 1,647 | 894, 916, 796 | 1,213, 1,235, 1,195 |
| journals on tmpfs | 2,306, 2,149, 2,376 | 1,847, 1,810, 1,692 | |

## One flush, the commit lane and two threads (e9710a76)

Both builds came from `make build`. **That of e9710a76 had a stale profile**, since a new one made the compiler take 14 minutes. The server's runs lasted 5 s, with e9710a76's load and Dovecot example for both.
Our processors waited for the host's for 7, 16 and 36 s in the runs of 0.5.0 (44dbb9e9), and for 5, 6 and 2 s in those of e9710a76. That flatters the new build, most in the third pair.
Times are in ms. Three nodes' loads share 32 processors and one disk, and so do the three loads on ext4, which fell far behind in three runs of six.

| every node loaded | 0.5.0 | e9710a76 | target |
| --- | --- | --- | --- |
| disk: median | 1.97, 1.56, 3.64 | 1.51, 1.51, 1.40 | |
| p99 | 8.1, 5.6, 49 | 6.9, **5.8**, 4.0 | ext4's |
| ext4's p99 | 297, 6.5, 466 | 386, 3.6, 4.4 | |
| the worst second of any node | 15, 10, 110 | 16, 15, 7.7 | 3 times the p99 |
| the node's cores; its callers' | 3.9, 4.4, 4.5; 2.5, 2.8, 1.7 | **4.1, 4.4, 4.1**; 1.9, 2.1, 2.1 | 2.2 |
| tmpfs: median | 0.25, 0.40, 0.25 | 0.26, 0.28, 0.31 | |
| p99 | 0.96, 2.43, 0.89 | **0.74, 0.81, 1.13** | 0.4 |
| the worst second | 1.8, 3.4, 1.3 | 1.5, 1.4, 1.4 | 3 times the p99 |
| the node's cores | 4.7, 4.2, 4.7 | **3.9, 4.1, 3.6** | 2.2 |
| 1 ms apart: median | 1.62, 2.00, 1.78 | 1.46, 1.39, 1.46 | |
| p99 | 4.9, 7.5, 18 | **3.0, 3.8, 3.6** | 1.4 |
| the worst second | 18, 17, 97 | 5.4, **14, 28** | 3 times the p99 |
| the floor's p99: on disk; on tmpfs | 1.9, 1.8, 2.9; 0.14, 0.14, 0.14 | 1.7, 1.8, 1.8; 0.15, 0.15, 0.15 | |

| one node loaded | 0.5.0 | e9710a76 |
| --- | --- | --- |
| disk: median | 0.81, 0.88, 0.97 | 0.80, 0.77, 0.72 |
| p99 | 1.9, 4.1, 2.8 | 3.1, 2.8, 1.8 |
| ext4's p99 | 1.3, 1.4, 3.0 | 1.3, 1.3, 2.4 |
| the node's cores; its callers', of which about 1.8 are not polling for commits | 4.2, 4.2, 4.2; 3.6, 3.6, 4.0 | 2.6, 2.7, 2.6; 2.1, 2.2, 2.0 |
| tmpfs: median | 0.19, 0.20, 0.22 | 0.19, 0.20, 0.21 |
| p99 | 0.51, 0.54, 0.59 | 0.53, 0.57, 0.64 |
| the node's cores | 4.3, 4.2, 4.2 | 2.3, 2.3, 2.3 |
| 1 ms apart: p99 | 2.4, 2.5, 2.9 | 2.0, 1.6, 1.9 |
| the node's cores; its callers' | 4.2, 4.3, 4.3; 4.6, 4.7, 4.7 | 2.5, 2.3, 3.0; 2.0, 1.8, 2.2 |
| Dovecot's deliveries a second: on disk | 1,088, 1,034, 1,048 | 1,169, 1,192, 1,199 |
| on tmpfs | 1,900, 1,899, 1,893 | 1,775, 1,857, 1,907 |
| 1 ms apart | 884, 844, 858 | 943, 915, 926 |
| on ext4 | 2,265, 1,595, 1,644 | 1,581, 1,584, 1,466 |

**What is clear:** with one node loaded, the node needs two cores fewer on tmpfs and its callers far fewer on disk. The tail at 1 ms is shorter, and Dovecot gains an eighth on disk.
**What is not:** the p99 on disk moved by less than it varies. On tmpfs, with one node loaded, it is 4 to 9% worse, which is the price of two threads. With every node loaded, a node still uses about four cores.

One earlier pair, with a build from an hour before and a quieter host for that build, was better. With one node loaded, the p99 on tmpfs went from 0.56 to 0.50 and the median on disk from 0.87 to 0.63.
With every node loaded, the p99s went from 8.3 to 5.0 on disk, from 0.87 to 0.81 on tmpfs, at 3.2 cores, and from 4.9 to 2.5 at 1 ms. We did not find out whether the host or the later commits explain the difference.

We did not measure ext4 with a journal, a guest, the bare mount, a large store, or the first version, 2b13ec6.

## The published tables of release 0.4.0

These are of release 0.4.0 and its Dovecot example. The host was busy in the first table's second run.

| | ab1b4b2d | ext4 beside it |
| --- | --- | --- |
| write + fsync on disk with an untrusted clock, p99 in ms | 1.9, 7.4, 5.6 | 2.8, 9.5, 2.1 |
| Dovecot's deliveries a second with that clock | 837, 508, 574 | 1,637, 752, 1,582 |
| 1,667 appends a second on the bare mount, p99 in ms | 5.7, 5.4, 5.8 | 1.7, 3.2, 1.2 |
| the floor's p99 in ms: on disk; on tmpfs | 1.4, 2.2, 1.1; 0.09, 0.06, 0.06 | |

    scripts/compare --seconds 3 {write,delivery},mailboxes=2000,journals={disk,tmpfs} \
        delivery,mailboxes=2000,dev=--clock-runs-through-pauses=false
    scripts/compare --seconds 2 append,mailboxes=2000{,\,way=mount} maildir hot \
        imap,processes=32,volumes=32,mailboxes=128 lmtp,processes=32,volumes=32,mailboxes=256

| | release 0.3 | ab1b4b2d | target |
| --- | --- | --- | --- |
| 1,667 a second on disk, p99 over the floor's: write + fsync | 1.06, 1.08, 2.90 | **1.01**, 0.76, **1.20** | 1.0 |
| a whole delivery | 1.33, 1.60, 1.23 | 1.09, **1.16, 1.67** | 1.1 |
| a delivery with an untrusted clock | 6.0, 5.0, 4.7 | 1.20, 1.22, **1.79** | 1.4 |
| on tmpfs: write + fsync | 6.0, 6.8, 8.1 | **5.5, 6.0, 4.7** | 2 |
| a whole delivery | 9.7, 12.0, 11.3 | **7.4, 8.9, 9.3** | 3 |
| the primary's cores, for write + fsync on disk | 1.02, 1.02, 0.79 | 1.02, 1.02, 1.02 | 1.05 |
| flat out, over ext4: appends | 0.87, 0.89, 0.86 | **1.29, 1.28, 1.35** | 1.5 |
| the Maildir mix | 0.34, 0.38, 0.27 | **0.53, 0.65, 0.62** | 1.0 |
| Dovecot's deliveries, 32 clients | 0.83, 1.09, 1.06 | 1.35, **1.12, 0.89** | 1.2 |
| Dovecot's IMAP mix, 32 clients | 0.62, 1.09, 1.05 | **1.13, 1.17, 0.96** | 1.2 |
| appends a second to one file, by 300 processes on three nodes | 51,300, 55,900, 63,000 | 83,800, 85,200, 84,100 | no slower |
| appends a second on the bare mount | 4,870, 4,840, 4,880 | 6,100, 5,370, 5,850 | |
| their p99 in ms | 13, 13, 13 | 20, 20, 17 | |

The first version, 2b13ec6, made 3,570, 3,120 and 3,500 such appends a second on the bare mount, with a p99 of 15 to 16 ms.

## Cheaper calls and polite polling (f7d115b8)

[Its published table](performance-figures.md#the-tables-published-before-release-060) has the main rows, beside release 0.5.0. Both had f7d115b8's load, for 5 s. The release's cluster was made by a later `emberfs dev`, at version 4, since its own has no relay.
With every node loaded, our processors waited for the host's for 27, 22 and 14 s in the runs of 0.5.0, and for 3, 1 and 5 s in those of f7d115b8. **That flatters the new build**: 0.5.0 did several times better in the section on e9710a76.
With one node loaded they waited for 4.5, 1.2 and 0.9 s, and for under 0.5. Times are in ms.

| | 0.5.0 | f7d115b8 |
| --- | --- | --- |
| every node loaded, median: on disk | 2.21, 2.21, 1.96 | 1.18, 0.99, 1.21 |
| on tmpfs | 0.36, 0.53, 0.48 | 0.20, 0.21, 0.23 |
| 1 ms apart | 2.77, 2.02, 2.02 | 1.33, 1.32, 1.34 |
| the worst second: on tmpfs | 25, 36, 35 | 1.0, 1.2, 1.1 |
| 1 ms apart | 85, 79, 53 | 2.9, 3.1, 3.3 |
| the node's cores on disk; its callers', of which 1.0 are the load's own | 5.0, 6.0, 5.5; 2.3, 2.1, 2.3 | 3.5, 3.6, 3.8; 2.0, 1.7, 1.8 |
| the floor's p99: on disk; on tmpfs | 2.1, 1.8, 1.8; 0.16, 0.15, 0.15 | 1.8, 1.9, 1.8; 0.14, 0.13, 0.15 |
| one node loaded, median: on disk | 1.16, 1.12, 1.11 | 0.67, 0.71, 0.66 |
| on tmpfs | 0.26, 0.23, 0.24 | 0.18, 0.17, 0.16 |
| p99 on tmpfs at 4,650 writes a second | 0.90, 0.72, 0.74 | 0.51, 0.56, 0.57 |

So 0.5.0 carries between 4,650 and 6,200 fsyncs a second with a p99 under 1 ms, and f7d115b8 between 6,200 and about 8,400. The target was twice as many.

We also alternated with f71ca5d9, which lacks this work. The host was busy in most of those runs. Each p99 is followed by the cores that it stole.

| | f71ca5d9 | f7d115b8 |
| --- | --- | --- |
| every node loaded: tmpfs | 0.72 (0.0), 0.95 (0.2), 2.5 (0.7) | 0.65 (0.0), 2.0 (1.1), 0.66 (0.0) |
| its engine threads' cores, for three nodes | 9.4, 9.6, 8.6 | 6.6, 7.4, 6.9 |
| 1 ms apart | 2.0 (0.0), 11 (2.6), 9.2 (1.3) | 2.4 (0.4), 5.7 (2.6), 2.1 (0.1) |
| disk | 3.3 (0.0), 7.0 (0.8), 6.0 (0.3) | 6.5 (0.9), 9.3 (1.3), 21 (3.5) |
| one node at 8,400 writes a second, tmpfs | 0.88 (0.0), 0.82 (0.0), 1.2 (0.1) | 1.9 (0.3), 1.0 (0.1), 0.89 (0.1) |

**On a quiet host, the clear gain over f71ca5d9 is a quarter of the engine's cores, and of the median on tmpfs.** Its p99s at a distance and on disk were already as low, so most of the change from the section on e9710a76 may be the host's.
The new build was slower on disk in all three pairs, and had more stolen from it in all three. So these do not rule out a loss there on a busy host.
We did not measure ext4 with a journal, a guest, or the first version, 2b13ec6.
