# What the fixes since release 0.4.0 cost

We ran `scripts/scorecard target/release --seconds 8 --only local,disk,tmpfs,server,dovecot` on 1156deb3 and a54739b8 in turn, three times each after one run to warm up, on an otherwise idle machine of 32 cores.
These are the medians.

| | 1156deb3 | a54739b8 |
| --- | --- | --- |
| write + fsync on disk: median and p99, in ms | 0.59, 2.3 | 0.97, 3.3 |
| on tmpfs | 0.17, 0.55 | 0.20, 0.56 |
| Dovecot's deliveries a second: on disk | 1,528 | 861 |
| on tmpfs | 2,194 | 1,812 |
| on local ext4, with each build's example | 1,670 | 1,114 |

We did not measure the fixes one by one. The loss on disk fits [the second flush](bugs/s9-flush-confirmed-before-its-marker.md), which tmpfs does not need.
The last row shows what the example's new settings cost without emberfs. The optimizer's profile was still that of 1156deb3, which may overstate the cost a little.
The bare mount and an untrusted clock were not measured. In the warm-up, 1156deb3 had a p99 of 30 ms on tmpfs, while the host was busy.

## The later fixes

We measured 270774ff and then ca98e050 in the same way, each in turn with 1156deb3. [performance.md](../docs/performance.md#a-servers-load) has each run of the second pair.

| | 1156deb3 | 270774ff | 1156deb3 again | ca98e050 |
| --- | --- | --- | --- | --- |
| write + fsync on disk: median and p99, in ms | 0.58, 2.2 | 0.91, 2.4 | 0.52, 1.8 | 1.01, 3.5 |
| on tmpfs | 0.18, 0.56 | 0.18, 0.52 | 0.16, 0.48 | 0.21, 0.60 |
| Dovecot's deliveries a second: on disk | 1,361 | 885 | 1,720 | 894 |
| on tmpfs | 2,235 | 1,796 | 2,306 | 1,810 |

The host was busy in the first pair. Its worst run of 270774ff had a p99 of 4.7 ms and 729 deliveries a second, and its warm-up only 503.
Dovecot's rate has not moved since a54739b8. The median on disk is now nearly twice that of 1156deb3. The repairs that came after ca98e050 were not measured.

## The fixes since release 0.5

We ran `scripts/scorecard` on 44dbb9e9 and 9c4819d5 alternately, three times each, on 32 idle cores. The optimizer's profile had not been trained again. No change is clear, since the ranges overlap.

| | 44dbb9e9 | 9c4819d5 |
| --- | --- | --- |
| write + fsync on disk: median, ms | 1.03, 0.95, 1.14 | 1.03, 0.92, 1.10 |
| its p99 | 3.25, 4.19, 8.25 | 2.45, 2.98, 5.05 |
| its worst second | 4.6, 8.4, 1,384 | 3.7, 3.9, 7.3 |
| ext4's p99 | 1.68, 1.26, 1.53 | 2.04, 1.85, 1.60 |
| on tmpfs: median | 0.185, 0.180, 0.192 | 0.192, 0.190, 0.197 |
| its p99 | 0.53, 0.51, 0.49 | 0.52, 0.50, 0.53 |
| Dovecot's deliveries a second, on disk | 897, 912, 861 | 896, 874, 923 |
| with an untrusted clock | 617, 615, 598 | 573, 561, 637 |

The median on tmpfs was 5 to 10 µs higher in each pair. We did not trace release 0.5's bad second.
