# Clusters for tests: the real command, and nothing left behind

> - **Problem.** Tests must kill, freeze and partition real nodes, and leave no mount behind even
>   when they are killed themselves.
> - **Options.** Link the node into the test, or run the real command. For partitions, a proxy,
>   firewall rules, or dropping traffic in the daemon.
> - **Decision.** Tests run `emberfs dev`, which removes itself when its parent dies, and the daemon
>   drops the traffic. The options were compared on paper.

Tests, benchmarks and the checker all start `emberfs dev` and do their faults with `emberfs dev kill`
and its like. Linking the node into the test would start faster, but a node in the test's own process
cannot be killed or frozen, and the interface that scripts rely on would go untested.

## Ending with the test

A test that is killed runs no destructors, and a FUSE mount that it leaves hangs whoever touches it
next. So the cluster watches a pipe from the test, and when that closes it stops and deletes itself.

That was not enough, and the first run of `bench rejoin` showed it by hanging for nine minutes. The
benchmark holds files open on a node, pauses the node, and runs `emberfs locate`. A new process
closes what it inherited as it execs, and on FUSE every `close` waits for the daemon. So the command
never started, the node was never resumed, and the stuck child kept the pipe open after its parent
had been killed. Two changes followed:

- Commands start from a thread that has a table of descriptors of its own (`close_range` with
  `CLOSE_RANGE_UNSHARE`), so they inherit no file on any mount.
- The cluster also watches its parent's `/proc/PID/exe`, which goes before the parent's files are closed.

A test in `crates/emberfs/tests/dev.rs` kills itself in that state, and checks that nothing is left.

## Cuts

A cut has to survive a restart of the daemon, and has to work on one that is paused. A proxy between
the nodes would do both, but would put a hop into every benchmark. Firewall rules need root, and
outlive a killed test. Neither was built. Instead both ends of a link drop its traffic, and each
node's faults are also in a file that its daemon reads before it sends or receives anything.

## Ports

A killed node must find its port free when it starts again. Ports come from below the kernel's range
for outgoing connections, and `emberfs dev` holds the UDP port of the same number as a token, which
other clusters on the machine respect.

## Compiling RocksDB once

A clean `make build` took 34 minutes of CPU, most of it RocksDB. Cargo compiles it again whenever the
features of anything under its build script change. Comparing cargo's unit graphs showed that every
command in the Makefile agrees on them, and so does `-p emberfs`. `-p emberfs-rocks` does not: alone,
it gives fewer features to six crates under bindgen.

## Waiting and computing at once

Tests on clusters mostly wait for leases to run out, and the simulator and the model only compute.
`make test` ran one kind after the other. Now the second runs beside the first, under `nice`.
The scheduler's idle class was tried first, and on a busy machine it had not compiled them after eight
minutes. No test has changed, and the gain has not been measured on an idle machine. More clusters at once would
gain more on two cores, but would change the load under which the fault tests must meet their limits.

## One rig for the scripted cases

Each check had brought its own rig, so 139 cases bypassed `rigs/rig.py`. We first meant to put them all on its defaults. But those differ in ways that a case depends on:

| the old rigs | the shared one | what we did |
| --- | --- | --- |
| 71 cases ran on the scratch disk | a tmpfs, where a node never flushes | `on_disk` |
| a wait paused 20, 100 or 200 ms, and some repeat `accept-loss` | 50 ms | `poll` |
| 400 or 600 s for a case | 175 s | `limit` |

So the rig gained three options, and each case kept its values. Its set-up now also waits for `status --cluster`, and a fault passes through a shell. An independent reader compared the cases before and after.
The 130 that CI runs then behaved as their states say, in one run. M8a and M8b are `timed`, so nobody had seen that they could no longer start.

`scripts/audit` is still not a driver of `testing/audit`. That needs separate machines to test.
