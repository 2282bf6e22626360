# The runs behind the figures of release 0.6.0

[The manual](../docs/performance.md) has the targets. Release 0.5.0 is 44dbb9e9, and 0.6.0 is 4680cf1d. Both had the load and the `emberfs-lab` of 0.6.0, and memory was touched before the runs.
No run was left out. Each section had a machine of its own. A *wait* is the seconds for which our processors waited for the host's during a run: under 2 is quiet.
Cells are p50 / p99 / the worst second's p99, in µs, unless we say otherwise.

## Every node loaded

The waits were 20, 2.4 and 0.7 for 0.5.0, and 1.7, 0.3 and 0.6 for 0.6.0. After each semicolon come a node's cores, and its callers'.

| | first | second | third |
| --- | --- | --- | --- |
| ext4 | 1424 / 7422 / 10355; 1.06 | 962 / 2724 / 3097; 0.91 | 871 / 2412 / 2720; 0.91 |
| 0.5.0, disk | 1848 / 6210 / 18219; 4.18, 2.79 | 1600 / 6324 / 14811; 4.64, 2.81 | 1348 / 4956 / 7733; 4.23, 3.10 |
| 0.6.0, disk | 1085 / 4420 / 7176; 3.50, 1.66 | 1177 / 4514 / 10682; 3.21, 1.85 | 1104 / 3420 / 7373; 3.36, 1.74 |
| 0.5.0, tmpfs | 300 / 1951 / 3260; 4.14, 2.26 | 241 / 751 / 1442; 4.60, 1.78 | 237 / 784 / 1802; 4.61, 1.76 |
| 0.6.0, tmpfs | 199 / 656 / 909; 2.92, 1.84 | 179 / 586 / 782; 2.71, 1.66 | 188 / 672 / 954; 2.71, 1.77 |
| 0.5.0, apart | 1876 / 9011 / 31850; 4.16, 2.60 | 1460 / 3756 / 8290; 4.69, 2.59 | 1468 / 3635 / 7373; 4.54, 2.62 |
| 0.6.0, apart | 1269 / 1948 / 3031; 3.11, 1.73 | 1278 / 1961 / 2408; 2.98, 1.85 | 1298 / 1935 / 2458; 2.86, 1.75 |

## One node loaded, on a busy host

The waits were 475, 20 and 140 for the rows of 0.5.0 and of ext4 with a journal together. They were 20, 292 and 158 for the other rows, and the operations. We do not know in which rows they fell.
So **these runs overstate the gain over 0.5.0 on disk**, and cannot tell whether the tails beside pollers and at twice the load are the host's or ours. Beside pollers, 495c22b1 had 0.69 to 0.99 ms.

| | first | second | third |
| --- | --- | --- | --- |
| ext4 | 751 / 2003 / 2245 | 770 / 1721 / 2023 | 685 / 1867 / 2277 |
| 0.5.0, disk | 3301 / 93651 / 155189 | 1069 / 3224 / 4325 | 1452 / 5558 / 8061 |
| 0.6.0, disk | 786 / 3142 / 3768 | 681 / 1527 / 1745 | 1298 / 5915 / 8847 |
| 0.5.0, tmpfs; cores | 223 / 658 / 704; 4.25 | 238 / 724 / 1016; 4.24 | 263 / 750 / 795; 4.24 |
| 0.6.0, tmpfs; cores | 173 / 525 / 553; 2.19 | 154 / 421 / 481; 2.20 | 246 / 1166 / 1958; 2.30 |
| beside 10,000 pollers | 242 / 7582 / 15598 | 244 / 37945 / 69730 | 222 / 1051 / 1802 |
| at twice the load | 206 / 618 / 799 | 11190 / 131793 / 203424 | 1451 / 21332 / 45875 |
| appends on ext4 | 583 / 1294 / 1311 | 462 / 984 / 1008 | 518 / 1200 / 1319 |
| on the bare mount of 0.5.0 | 4067 / 19988 / 25035 | 4940 / 21545 / 24117 | 5014 / 27574 / 28312 |
| on that of 0.6.0 | 2163 / 5677 / 6193 | 2402 / 5824 / 5964 | 3744 / 10822 / 11469 |

On ext4 with a journal, every node was loaded. The baseline and all three nodes used one loop device. The baseline carried 568, 2,063 and 1,352 of its 3,100 writes a second, and 0.6.0 carried 821, 3,142 and 2,508.

| on ext4 with a journal | ext4 | 0.6.0 | with `--one-commit` |
| --- | --- | --- | --- |
| write + fsync, p99 in ms | 8,338, 2,613, 5,822 | 7,348, 21, 1,166 | |
| Dovecot's deliveries a second | 238, 758, 532 | 377, 1,049, 723 | 209, 1,602, 950 |

Release 0.5.0 has no `bench operations`. Its lockers did not run, because we made their cluster at protocol version 5, which it refuses. Those of 0.6.0 ran for 2 s.

Each of these is the median of three rounds, in ms. After each semicolon come the commits and the round trips, which were the same in every run.

| | ext4 | library | far library | 1 ms apart | a guest, 1 ms apart |
| --- | --- | --- | --- | --- | --- |
| a delivery | 6.5, 5.0, 5.1 | 6.3, 13.6, 7.0; 4, 4 | 11.6, 19.2, 13.6; 13, 37 | 10.6, 13.9, 9.3; 4, 4 | 10.3, 14.6, 10.1; 4, 4 |
| `FETCH` | 4.8, 5.0, 4.2 | 8.6, 14.4, 11.2; 1, 1 | 24.1, 32.5, 22.3; 3, 209 | 10.8, 13.9, 8.6; 1, 1 | 113.1, 121.5, 109.6; 1, 91 |
| `COPY` | 8.2, 11.0, 8.0 | 27.1, 42.2, 45.9; 7, 7 | 144.0, 223.4, 164.7; 222, 691 | 31.7, 39.9, 29.1; 7, 7 | 35.6, 48.6, 55.8; 7, 8 |
| `STORE` | 4.5, 4.8, 3.7 | 10.0, 11.9, 9.1; 2, 2 | 69.5, 112.1, 78.9; 109, 320 | 10.6, 12.1, 9.9; 2, 2 | 13.6, 19.6, 11.2; 3, 3 |
| `cp -r` | 7.9, 7.7, 8.6 | 27.0, 41.7, 29.2; 1, 1 | 135.2, 213.5, 156.3; 203, 509 | 24.6, 29.9, 23.1; 1, 1 | 39.4, 51.0, 41.1; 1, 7 |
| `tar x` | 6.3, 8.7, 5.9 | 39.8, 45.2, 37.9; 1, 1 | 308.1, 485.3, 306.3; 551, 1106 | 33.9, 33.3, 33.8; 1, 1 | 35.3, 44.6, 33.5; 1, 2 |

## Twice the load and pollers again, on a quiet host

We feared that [not yielding on the bulk processors](backup-tail.md) had caused those tails. So we alternated 0.6.0 with 54397479, which lacks that change, for 6 s each. The waits were 0.35 to 1.4.

| | first | second | third |
| --- | --- | --- | --- |
| 54397479, at twice the load | 177 / 572 / 774 | 170 / 772 / 1327 | 160 / 628 / 876 |
| 0.6.0 | 160 / 650 / 913 | 156 / 632 / 1516 | 160 / 748 / 1040 |
| 54397479, beside 10,000 pollers | 190 / 3094 / 7373 | 207 / 4188 / 6357 | 200 / 2075 / 4620 |
| 0.6.0 | 183 / 1304 / 3310 | 184 / 1238 / 2556 | 167 / 1388 / 2769 |

It had not. The tail at twice the load was the host's. Beside pollers 0.6.0 is the better, but still worse than 495c22b1 was on another day, which we have not traced.

## Fifty million files (54397479)

    scripts/large-server /dev/shm/large 5e7 fill mail

This build lacks [the change for backups](backup-tail.md). The waits were under 0.5. We filled 15 million files in 270 s, and the rest in 800 s.
Every worker finished, but node 1 then counted 26,898,296 files. That is 17/32 of what was written, so we infer that it led only 17 volumes by then. We did not check that.

| p99 in ms | first | second | third |
| --- | --- | --- | --- |
| before full backups, beside them, and after them | 0.50, 0.71, 0.81 | 0.60, 0.78, 0.72 | 0.77, 0.73, 0.72 |

The target is 1.3 times a quiet store's p99. With 15 million files that was 0.39 to 0.43, so this is about 1.8 times.

## Beside the first version (54397479)

    scripts/compare --seconds 3 {write,append},mailboxes=2000,base=none

2b13ec6 used its mount, and cannot carry a server's load. The waits were 31, 6.7 and 1.4 for it, and 3.0, 0.4 and 0.5 for 54397479, so only the third pair is fair.

| journals on disk | 2b13ec6 | 54397479 |
| --- | --- | --- |
| p99 of 1,667 writes and fsyncs a second, in ms | 21.8, 7.3, 2.4 | 3.3, 1.2, 2.1 |
| appends a second, flat out | 3,242, 2,766, 3,370 | 17,668, 20,983, 21,006 |
