# A borrowed id got past a `chmod` if its `open` crossed a reload

Found by an independent review, in an attack on [an earlier repair](written-file-keeps-old-mode.md#attack-on-that-repair).

## How it showed

Beside a loop of `fallocate` on one mount, the file's owner ran `chmod 600` on another machine and fsynced a secret. A stranger with subordinate ids kept opening the file through its own overlay.
It was refused until that mount's daemon was reloaded, and then read the secret, in about one round of five.

## Cause

The kernel's word is taken for a caller that cannot be inspected, unless the daemon has seen the file's mode change. A new daemon had seen nothing, and the kernel had checked the waiting `open` before the restart.

## Fix

The kernel keeps an old mode only for a file that is being written. The invalidator already gives each new daemon [the files that are open for writing](text-busy-after-a-crash.md).
The daemon now takes the mode of each of those to have changed, until its last writer has closed it.

**What remains.** That table exists only on a mount that has the gate, so the bug stays on any other. By reading, an `open` that the kernel has checked can also get in if the daemon sees the last writer's close first.

## Test

`the_kernels_mode_of_a_file_that_was_written_under_the_last_daemon_is_in_doubt`, in `fuse/src/page_cache/mod.rs`, fails without the fix. The expected failure beside it has no gate.
The review's script is a race, so it is not kept. It let the stranger in during its first round without the fix, and in none of 30 with it.

## Cost

After a restart of the daemon, callers that cannot be inspected get `EACCES` for those files if they need a supplementary group or a capability. Before, they did only if the file had been written since.

## Attack

An independent review had 16 strangers open a file through overlays, on a mount with the gate. They got in during 5 of 21 rounds without the fix, and during none of 75 with it. Those rounds had a reload, two reloads,
a killed daemon, or writers that were killed during a reload or without one. The race with the last writer's close did not show.

The owner, root and members of the file's group then opened a file that stayed open across a reload, from inside and outside the node's pid namespace. The only wrong refusal was the one that the cost names: a caller outside that needs a supplementary group.
It lasts for as long as writers overlap, even after the one from before the reload has closed the file.
