# P2. A change that is in flight when the daemon dies gives `EIO`, but does not fence its process

Found by the review of 3d6dfa5, in its part on the daemon.

## How it showed

A write was waiting when the daemon was killed, and failed with `EIO`. The same descriptor then took a later write and an `fsync`,
and the file was `AAAA\0\0\0\0CCCC`. That happened in every crash under the library, and through the mount if the daemon stayed down for 3 s.
It also happened when a reload reached its timeout, and when the library gave up on a frozen daemon.

## Cause

R6 was enforced only for a request that the kernel resent to the next daemon. The library and the supervisor each made up an
`EIO` of their own, and nothing told a daemon of it.

## Fix

- **The library's changes.** The daemon writes the change's volume into the log's [intent file](l2-user-hangs-node-through-its-log.md)
  before the process can see the request taken, and clears it after the answer. A call on a path is marked at the step that changes a
  volume. The next daemon fences whatever is still marked.
- **A frozen daemon.** The library gives up only after 4.6 s, and closes its log first. So a change of that age in a closed log
  counts as abandoned. A daemon that goes on fences the process before it takes any later call, and refuses the change if it has
  not begun it. If the daemon is killed instead, the supervisor marks it. This works with 0.2's library too.
- **The mount.** Before the supervisor, or a daemon that is slow to start, fails a resent change, it leaves an intent file for
  that process and volume. If it cannot, the change waits for the next daemon.
- **A kernel before 6.9** fails the mount's calls in flight by itself, and shows them to no daemon. There the daemon leaves such a
  file before it begins a change, and removes it 50 ms after the process's last change was answered.

## Test

The five tests in `library/restarts.rs` whose names begin with `a_change_` fail without the fix. So does
`a_change_that_an_old_kernel_fails_when_the_daemon_dies_fences_its_process` (`node`), which makes a new kernel behave as an old one. The review's case passes.

## Cost

A change that waits for its answer costs the daemon two writes of eight bytes to tmpfs. A crash just after an answer can fence a
process needlessly. So can an outage that fails a change which a stopping daemon had only postponed.

A supervisor of 0.2 leaves no record until it is restarted.

## Attack

A second review ran six writers under the library, which went on after errors, through kills and freezes of the daemon, also with 0.2's supervisor
and library. None of 105 files was wrong. The first fix of H7b opened the hole again, and [was mended](h7b-library-hangs-on-frozen-daemon.md).
