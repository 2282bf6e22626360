# M5f. The gate can undo another thread's `F_SETFL`

Found by a tester, on the bare mount and with no fault. **This bug is open.**

## How it showed

One thread made the first `sendfile` from a descriptor while another set `O_APPEND` on it. The `F_SETFL` returned 0 and was then undone, so the next write overwrote an fsynced record. The window is a few microseconds.

## Cause

The gate sets `O_DIRECT` on the caller's open file with `F_GETFL` and then `F_SETFL` (`fuse/src/page_cache/gate/callers.rs`). A change of flags between those two calls is lost.

## Fix

There is none. Linux has no call that sets `O_DIRECT` alone, and nothing shows afterwards that a change was lost. The gate could refuse every source that is open for writing, but that would break `sendfile` from
temporary files and logs, which is common. A program is safe if it gives `O_APPEND` to `open`, or runs under the library.

## Test

Case M5f is an expected failure.

## Cost

None.

## Attack

There is no fix to attack.
