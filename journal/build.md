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
