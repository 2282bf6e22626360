# M5f. The gate can undo another thread's `F_SETFL`

Found by a review, on the bare mount and with no fault. [A later page](m5-gate-flags-and-holder.md) has the fix.

## How it showed

One thread made the first `sendfile` from a descriptor while another set `O_APPEND` on it. The `F_SETFL` returned 0 and was then undone, so the next write overwrote an fsynced record. The window is a few microseconds.

## Cause

The gate sets `O_DIRECT` on the caller's open file with `F_GETFL` and then `F_SETFL` (`fuse/src/page_cache/gate/callers.rs`). A change of flags between those two calls is lost.

## Attempts

Linux has no call that sets `O_DIRECT` alone. `F_SETFL` stores all its flags whatever they were, takes no lock that we could hold, and leaves no trace of the value that it replaced. Nor can a FUSE reply set the flag at `open`.
So the gate must either leave the flags alone, or keep every other holder of the open file from running.

**We built the refusal, and took it out again.** The gate gave `EPERM` for a source that was open for writing and lacked `O_DIRECT`. Case M5f then passed. But fsx on the bare mount hung, and passed without the change.
It sends from a file that is open for writing, and waits for ever if that call fails. Every program that sends a temporary file or a log would have been refused too, to close a window of a few microseconds.

We judged these from the code.

| idea | why not |
| --- | --- |
| Refuse only if the process has other threads. | fsx has them, and a forked child shares the open file just as a thread does. |
| Stop the other threads with `ptrace` meanwhile. | Their calls can then give `EINTR` or a short count. Other processes that share the file would still race. |
| Refuse a later `write` that would overwrite, once the gate has set a descriptor's flags. | The daemon cannot tell it from an overwrite that was meant, and no program has a fallback for that error. |
| Serve such sources from cached pages. | That brings back [M5](m5-stale-page-cache.md)'s zeros and torn writes, which are far more likely. |

A program is safe if it gives `O_APPEND` or `O_DIRECT` to `open`, or runs under the library.

## Test

Case M5f is an expected failure. It used to repeat the race for up to 30 s. It now traces the invalidator, and sets its flag between the gate's two calls, so one round shows the bug on any machine.

## Cost

None.

## Attack

There is no fix to attack.
