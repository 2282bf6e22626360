# V22. The close that ends an upgrade dropped a lock that another thread had taken

Found by a tester who wrote none of the code.

## How it showed

Under the library, one thread repeated `open`, `F_SETLK` and `close` on a file, while another did what upgrades every descriptor, as `posix_spawn` does.
On busy processors, another machine got the lock after 1,000 to 2,700 rounds, while its holder wrote and synced without an error.

## Cause

An upgrade copies a temporary descriptor over the placeholders, and closes it. The node takes the first close of the open file for that one, and drops no lock for it.
But the library let other threads use the new descriptors before that close. If one closed its descriptor first, that close was the one ignored. The thread could then lock the file again,
and the upgrade's close dropped the new lock.

## Fix

The descriptors stay busy until the temporary one has been closed, so that close is always the first. Every hook that can close or unlock a descriptor already waited for a busy one.
The temporary descriptor is closed by a system call, since the library's own hook for `close` could wait for the same upgrade.

## Test

Case V22 holds the upgrading thread at its close with a seccomp filter, so it needs no race. It failed before the fix. The tester's script, which races for 25 s, passes too.

## Cost

Another thread's call on a descriptor that is being upgraded waits for one more request to the node.

## What remains

A daemon that takes over in the middle of an upgrade knows only its process and file. By reading, it can take the close of another descriptor of that file for the upgrade's.
