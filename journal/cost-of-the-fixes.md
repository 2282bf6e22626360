# What the fixes cost in speed

## After the fourth check

We ran 3d6dfa5 ("before") and d47d9652 ("after") alternately, three times each, on an otherwise idle machine of 32 cores, with the two commands of the next section.
Each cell has the three runs in order. We did not measure `pread` on the bare mount again.

| row | figure | before | after |
| --- | --- | --- | --- |
| `write` | p50, µs | 476, 467, 474 | 549, 547, 548 |
| | p99, µs | 989, 1128, 1064 | 1114, 1139, 1066 |
| | p99 over the floor's | 0.93, 1.16, 1.08 | 1.25, 1.11, 1.11 |
| `lmtp` | deliveries a second | 1344, 1355, 1281 | 1171, 1139, 1127 |
| | over local ext4 | 0.62, 0.76, 0.71 | 0.64, 0.65, 0.67 |
| `append,way=mount` | appends a second | 8862, 8228, 8308 | 5781, 4214, 4955 |
| | over local ext4 | 0.48, 0.40, 0.52 | 0.34, 0.24, 0.31 |
| takeover | from the fault to the first fsync and read, ms | 2940, 2950, 3006 | 2948, 3012, 2931 |
| | from the lease's expiry to the same, ms | 22, 19, 22 | 23, 19, 26 |
| | errors on healthy nodes | 0, 0, 0 | 0, 0, 0 |
| | read p99 before it, ms | 2.00, 1.98, 1.66 | 3.48, 3.38, 3.91 |
| | read p99 after it, ms | 3.60, 2.51, 2.35 | 3.88, 3.88, 4.10 |
| a replica is lost and returns | longest fsync, ms | 27, 21, 8 | 27, 20, 18 |
| handover | longest call, ms | 7, 8, 7 | 6, 7, 12 |

- **Appends through the bare mount are 40% slower** in the median, and Dovecot's deliveries under the library 15% slower. Both are outside the earlier ranges.
- **The p99 of the takeover benchmark's reads is 76% longer** before the fault. That also makes its ratio of after to before look better than it did.
- The p50 of write + fsync is 16% longer. Its p99 is 5% longer, which is within the earlier range.
- A takeover takes as long as before.

## With the gate

We ran 3d6dfa5 ("before") and 56b6ad7 ("after") alternately, three times each, on an otherwise idle machine of 32 cores. Later fixes were not measured.
`emberfs dev` trusts its clock, so these figures leave out [what a virtual machine pays](bugs/c5-paused-clock.md#cost). Each cell has the three runs in order.

    scripts/compare --seconds 5 write lmtp append,way=mount
    target/release/emberfs bench takeover --rounds 1 --mailboxes 2000 --seconds 2

The `pread` rows are of 30,000 reads of one cached block of 4 KiB, from Python, on the primary's bare mount.

| row | figure | before | after |
| --- | --- | --- | --- |
| `write` | p50, µs | 514, 460, 461 | 523, 556, 506 |
| | p99, µs | 1390, 926, 1086 | 1210, 1225, 1093 |
| | p99 over the floor's | 1.38, 0.92, 1.24 | 1.18, 1.20, 1.06 |
| `lmtp` | deliveries a second | 1387, 1326, 1270 | 1173, 1019, 1177 |
| | over local ext4 | 0.70, 0.80, 0.69 | 0.78, 0.62, 0.65 |
| `append,way=mount` | appends a second | 8222, 8401, 8987 | 6340, 5919, 5490 |
| | over local ext4 | 0.51, 0.61, 0.50 | 0.35, 0.32, 0.33 |
| `pread` | p50, µs | 32, 56, 33 | 132, 111, 135 |
| | p99, µs | 82, 137, 89 | 272, 237, 309 |
| takeover | errors on healthy nodes | 0, 0, 0 | 0, 0, 0 |
| | read p99, after over before | 1.21, 0.71, 1.22 | 1.38, 1.22, 0.74 |
| a replica is lost and returns | longest fsync, ms | 5, 7, 18 | 24, 21, 25 |
| handover | longest call, ms | 8, 10, 7 | 17, 7, 9 |

- **A read on the bare mount takes four times as long**, because it waits for [the gate](bugs/m5-stale-page-cache.md).
- **Appends through the bare mount fell by 30%** in the median, and Dovecot's deliveries under the library by 12%. Both are outside the earlier ranges.
- The median p99 of write + fsync is 11% longer, which is within the earlier range. Its p50 is 13% longer.
- We did not keep the length of the takeovers themselves from these runs.

## Before the gate

We ran 3d6dfa5 ("before") and 166f8e6 ("after") alternately, three times each, on an otherwise idle machine of 32 cores. Repairs that
came after 166f8e6 were not measured. The runs are short, so small differences mean nothing.

    timeout 70 target/release/emberfs bench takeover --rounds 2 --mailboxes 2000 --seconds 2
    timeout 200 scripts/compare --seconds 6 write delivery lmtp lmtp,way=mount append,way=mount maildir,way=mount tree,way=mount

The limit of 200 s ended every run before `maildir,way=mount` and `tree,way=mount`, so we have no figures for those two.

### Loads

Each cell has the three runs in order. The baseline is the floor for `write` and `delivery`, and the local file system for the rest.

| row | figure | before | after |
| --- | --- | --- | --- |
| `write` | p50, µs | 512, 440, 470 | 478, 468, 524 |
| | p99, µs | 1920, 957, 1024 | 1018, 971, 1097 |
| | p99 over the baseline's | 1.59, 1.04, 1.04 | 1.04, 1.07, 0.93 |
| `delivery` | p50, µs | 618, 515, 584 | 615, 587, 621 |
| | p99, µs | 1339, 1027, 1320 | 1354, 1236, 1378 |
| | p99 over the baseline's | 1.11, 1.11, 1.34 | 1.39, 1.36, 1.17 |
| `lmtp` | deliveries a second | 1190, 1334, 1345 | 1139, 1209, 1089 |
| | over the baseline's | 0.59, 0.71, 0.70 | 0.65, 0.67, 0.62 |
| `lmtp,way=mount` | deliveries a second | 238, 241, 237 | 264, 228, 268 |
| | over the baseline's | 0.12, 0.13, 0.12 | 0.15, 0.13, 0.15 |
| `append,way=mount` | appends a second | 9081, 9074, 7730 | 8363, 8102, 8050 |
| | over the baseline's | 0.52, 0.53, 0.48 | 0.47, 0.49, 0.42 |

### Takeovers

Each figure is the worse of a run's two rounds.

| figure | before | after |
| --- | --- | --- |
| from the fault to the first fsync and read, ms | 2991, 2991, 3023 | 3035, 2961, none |
| from the lease's expiry to the same, ms | 36, 32, 27 | 37, 29, none |
| longest call on a healthy node, ms | 2977, 2948, 3015 | 3028, 2922, none |
| errors on healthy nodes | 0, 0, 0 | **1**, 0, none |
| read p99, after over before | 1.49, 0.93, 1.35 | 1.20, 1.23, none |
| longest fsync while a replica is lost and returns, ms | 31, 30, 9 | 25, 10, none |
| longest call in a handover, ms | 8, 7, 9 | 11, 8, none |

The third run of 166f8e6 reached its limit of 70 s after its second round had begun, and gave no figures. The other five took 54 to 66 s, so
the limit was tight, but we did not establish that this run was only slow. Nor did we trace the one error on a healthy node.

### Conclusions

- Dovecot's deliveries under the library are slower: the median fell by 15%, to just below the earlier range. The local baseline was 9% lower in the same
  runs, and the ratio fell by 7%.
- Appends through the mount fell by 11% in the median, which is within the earlier range.
- The medians of the p50 and p99 of `write` and `delivery` moved by 5% or less. The ratio of `delivery` to its floor rose from 1.11 to 1.36, but the ranges overlap.
- Dovecot's deliveries through the mount are no slower, and the takeovers that finished took as long as before.
