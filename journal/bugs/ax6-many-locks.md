# AX6, AX4a and AX7. Many locks, and no more threads

An independent check found all three.

**AX6.** One user's 18,000 `flock`s made another's delivery take 15 s. Each call visited every lock of its process and of all its ancestors.
A process's locks are now sorted by volume. A call looks at a volume's only if one of them is lost or in doubt, or if it changes another volume. Beyond 64 it relies on all of that volume's without a look.
The longest delivery now took 1.1 s, on four busy cores. The price: while that volume is in doubt, the elder children of such a holder wait too. Once the locks are lost, each is still visited.

**AX4a.** The first inspection started two threads, and a failure ended the daemon. They now start with it.

**AX7.** A prober that could not start counted as "this descriptor is not the fenced one", so its `fchmod` succeeded. It now counts as the fenced one.

**Tests.** Cases AX6, AX4a and AX7. They are `timed`: the first judges speed, and the others need the `pids` controller.
