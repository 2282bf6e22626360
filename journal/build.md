# The build

An edit to the engine took about three minutes before a cluster test could start, and the full run 27. RocksDB was compiled again for each profile, every link
had link-time optimization, and test binaries ran one after another.

RocksDB is now compiled once into `.tools`. The development profile is optimized without link-time optimization, the configuration and the cluster tests have
their own crates, and nextest runs all tests from one queue, against the release programs.

With dependencies already built, `make test` took 19 min 22 s and 19 min 35 s on 32 cores. The tests took 16 minutes of that, and the release build three.
The target of 15 minutes is missed. The run used about 11 of the 32 cores on average, because each cluster test reserves three and mostly waits for leases. Reserving
two is the next thing to try. The time of an edit has not been measured on an idle machine.

Tests start in the order of their names, so `untrusted_clock`'s check of 195 s began among the last, and ran alone for most of that time. Both such checks now start before the other
cluster tests, but after the simulator's, which keep every core busy. That should save about 2.5 minutes, and has not been measured.
The cluster tests add up to about 6,700 s, so reserving two cores for each would save four more. We have not done that, because a slow start or
delivery caused several of [the failures by chance](flaky-tests.md).
