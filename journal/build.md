# The build

An edit to the engine took about three minutes before a cluster test could start, and the full run 27. RocksDB was compiled again for each profile, every link
had link-time optimization, and test binaries ran one after another.

RocksDB is now compiled once into `.tools`. The development profile is optimized without link-time optimization, the configuration and the cluster tests have
their own crates, and nextest runs all tests from one queue, against the release programs.

With dependencies already built, `make test` took 19 min 22 s and 19 min 35 s on 32 cores. The tests took 16 minutes of that, and the release build three.
The target of 15 minutes is missed. The run used about 11 of the 32 cores on average, because each cluster test reserves three and mostly waits for leases. Reserving
two is the next thing to try.

On an idle machine with 32 cores, a change to one constant in the engine took 7.0, 6.3 and 6.0 s until the programs and the `node` tests were built. The target is 30 s.

Tests start in the order of their names, so `untrusted_clock`'s check of 195 s began among the last, and ran alone for most of that time. Both such checks now start before the other
cluster tests, but after the simulator's, which keep every core busy. The tests then took 15 min 24 s, although there were 157 more, and `make test` took 21 minutes with the development profile built afresh.
The cluster tests add up to about 6,700 s, so reserving two cores for each would save four more. We have not done that, because a slow start or
delivery caused several of [the failures by chance](flaky-tests.md).

## Packing the tests

At 44dbb9e9 the whole run took 37 minutes on 32 cores, and the target was 20. We believed that it mostly reserved idle cores. That was half true.
We timed each phase on a fresh, quiet machine, and gave each test a `cpuacct` group. The work adds up to about 41,000 core-seconds, which is 21 minutes with every core busy.

| part | core-seconds, about |
| --- | ---: |
| RocksDB | 3,500 |
| the release build, the tests' build, `next` and the lints | 10,000 |
| the crates' tests, mostly the simulator | 5,000 |
| 1,408 cluster tests, whose own times add up to 16,200 s | 22,000 |

A cluster costs about 2.5 core-seconds to start. One under load costs three cores whatever it does, since each node polls. The `posix` suite alone takes a quarter of the cluster tests' processor time.

### What we changed

| change | gain |
| --- | --- |
| The installs run beside RocksDB, and the lints and the crates' tests beside the release build, at a lower priority. | The first stage took 730 s, with three dips to under half the cores. |
| `next` is built after the crates' tests have started, RocksDB's crate is only checked, and CI compiles nothing incrementally. | Together 730 s to 600, although the last release is now built too. That run's lints ended before clippy. |
| A cluster test reserves one core unless it is listed, and the long ones start first. | The old reservations kept 11 to 16 cores busy, and the new ones 20 to 30. |
| Each cluster test has an ext4 in memory. | In two pairs of runs, `posix`'s test of 65,000 names, pinned, took 70 and 76 s against 108 and 109 on the shared disk, and pjdfstest 165 and 178 s against 208 and 209. |
| The linked client is compiled once. | Its later cases take 4 s, not 28. |
| `.ci/run` keeps `.tools` between clones. | A later run on the same machine skips RocksDB, the installs and the last release. |

### What we rejected

- **tmpfs.** There the journal is mapped and never flushed, and a read of a segment never waits. No cluster test would have run the code that users run.
- **Pinning each test to four cores.** It halved the processor time of the long `posix` scenarios (pjdfstest 413 s to 169, and 65,000 names 171 to 74) at about the same length. But with fewer than six cores a node
  does not poll and has one engine thread, so the saving is code that is no longer tested. It is the next thing to consider, for some of the four ways in.
- **28 tests at once.** The cores were saturated for minutes, and case PR6 missed a deadline in one of two runs. With 26, PR5 could not set up on a machine that had other work too.
  There are now 22, and the cases with bursts reserve six cores.
- **`mount -o loop`.** It first opens every loop device, and other tests make theirs hang. We saw no failure from that.
- **Debian's S3 servers.** We found only Ceph's gateway, which needs a Ceph cluster. conda-forge has SeaweedFS, but Debian 12 has no micromamba, so the wheel remains for machines without it.

### Where it stands

The target is missed, and the packing has not had three clean runs. Each row is one pass over the cluster tests on a quiet machine, in thirds, so its time includes three tails.

| commit | tests at once | the thirds, in s | failures |
| --- | ---: | --- | --- |
| 44dbb9e9, with the first packing | 28 | 332, 359, 256 | RC1b |
| a1c732d2 | 26 | 351, 409, 249 | RC1b, NL2e, BC2 |

With ten or eleven minutes for the first stage, that is about 27 minutes. We have not timed 22 at once, and expect 30. [The failures](flaky-tests.md#failures-while-the-tests-were-packed) have their own page.
No packing can reach 20 minutes, because the processors are the limit. What is left is to do less work: less polling where it is not the subject, a cheaper start of a node, and fewer builds of the workspace, which is now compiled four times.

## A limit that is not cores

With 26 cluster tests at once, about 93 nodes were running at the peak, and each has a fanotify group. Linux allows a user 128. Six forgotten clusters and five to nine others beside the suite made 13 tests fail to start.
So ten cores now stay free, and 22 tests run at once. In the same run case PR5 missed its 20 s for setting up, beside a build on sixteen cores. That step takes 7.6 s beside the suite alone, and 7.7 s on release 0.5.

At that width the whole suite passed once, at 9c4819d5, in 23 minutes, of which the cluster tests took 17.7. The tools were cached, and the dependencies compiled.

## Small savings that we left

Each case strips a copy of the programs, for 0.3 core-seconds, and lists all cases, for 0.2. A test's disk in memory costs 0.03. Together that is about 1% of the work, or 15 s of the run.
The release build also links the simulator and the model, but in the one build that we looked at they were done four minutes before `emberfs`.
