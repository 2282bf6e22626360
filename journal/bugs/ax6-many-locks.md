# AX6, AX4a and AX7. Many locks, and no more threads

An independent check found all three.

**AX6.** One user's 18,000 `flock`s made another's delivery take 15 s. Each call visited every lock of its process and of all its ancestors.
A process's locks are now sorted by volume. A call looks at a volume's only if one of them is lost or in doubt, or if it changes another volume. Beyond 64 it relies on all of that volume's without a look.
The longest delivery now took 1.1 s, on four busy cores. Once the locks are lost, each is still visited.

**FB3.** That first fix also stopped the elder children of such a holder, in every volume, while its volume was in doubt. A second independent check showed it with 71 locks and a cut from one volume.
The holder's child in the caller's line is now dated first. It is free if it is older than all the holder's locks there, and if at most 64 of that volume's locks are older than it is.
The directed test `a_server_that_is_older_than_its_parents_many_locks_does_not_stop_with_them` fails without that.

**AX4a.** The first inspection started two threads, and a failure ended the daemon. They now start with it.

**AX7.** A prober that could not start counted as "this descriptor is not the fenced one", so its `fchmod` succeeded. It now counts as the fenced one.

**Tests.** Cases AX6, AX4a and AX7. They are `timed`: the first judges speed, and the others need the `pids` controller.
