# Under the library, a `flock` outlasted the close of a real descriptor

## How it showed

A process locked a file, had its descriptor upgraded, and closed it. Another node was then refused the lock after 473 of 1,000 closes, on a busy machine. With the fix it was refused after none.

## Cause

The kernel sends the same `FLUSH` for every close, and the `RELEASE` after the last one in the background. Only a lazy file's close waited for its unlock.

## Options

- **Unlock before the close.** That is wrong if a child, a socket in flight or a raw `dup` still has the file, and the library cannot know. Not built.
- **Wait through the process log.** That request can overtake the `RELEASE`, which another thread of the daemon reads. Not built.
- **Wait through the mount after every close.** That needs a pseudo file, whose opening waits for the root volume. So closing any file could take five seconds in an outage. Not built.
- **Remember which files this process has locked.** That misses a shell, whose lock is taken by a child that runs `flock`. Not built.
- **Ask first.** Built. A lock probe on the descriptor asks whether it has a `flock`, which the node answers from memory. If so, the library closes a pseudo file after the real close. The node holds that until any unlock has been answered.

## Cost

Closing a real descriptor of a file on the mount makes one more request. On a busy machine its median went from 49, 47 and 57 µs to 96, 100 and 103.
With `--real-descriptors`, open, append, fsync and close went from 678, 742 and 874 µs to 791, 956 and 1,080. Lazy descriptors pay nothing, and any other `close` pays one `statx`.
On a node that was cut off, the close of a locked file waited for 3.2 s, and that of another file did not wait.

## Removed again

[The primary's check](flock-outlasts-close.md) was built beside this fix. It covers every descriptor, also at `exit` and `exec`, and only a refusal pays for it. So the commit
"Leave the end of a real descriptor's flock to the primary's check" deleted this mechanism, with its request for each close on the mount and its `statx` for every other close. The tests are unchanged.
Until the cluster is finalized, such a lock can outlast its close, as in release 0.3.

## Tests

`a_flock_has_ended_on_every_node_when_its_last_close_returns` and `a_flock_outlasts_a_close_that_is_not_its_last`.
