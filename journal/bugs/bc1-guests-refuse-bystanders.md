# BC1. In an upgrade from 0.3 on virtual machines, processes without a lock got `EIO`

Found by the independent test of the fixes for the commands and etcd, at 35dbc12a.

## How it showed

One process on a node of 0.3 held a `flock`. All 20 unrelated deliveries to an upgraded primary failed. Among upgraded nodes, so did those of a process with 10,000 descriptors.

## Cause

The [fix of C5](c5-guest-refuses-a-deadline.md) refuses each change that has a deadline. A node also gives one to a process that may have inherited a `flock`: release 0.3 at once, and later ones after 50 ms without an inspection.

## Fix

Such a change now waits up to 3 s for its inspection. Release 0.3 cannot be changed, and its calls do not say whether the lock is only suspected. So `doctor` refuses the reload of such a node from 0.3.

We weighed these ways to refuse nothing, and built none:

- **Ask the third copy, or the caller, first.** The pause can come between the answer and its arrival. The primary then sees exactly what it would without a pause.
- **The causal clock.** It helps only if some message from a running clock overtakes the late change.
- **Hold the file, and then ask the caller.** That is sound, but needs a new message, and version 2 is frozen.

## Cost

Virtual machines have no rolling upgrade straight from 0.3. They go through 0.4.0, or stop their mail software. A daemon that crashes after the package is installed is still replaced by the new one.

## Test

`at_version_2_a_slow_inspection…` in the engine's `revocation`. Case BC1 needs the programs of 0.3 in `OLD_RELEASE`, so it is run by hand.
