# After a reload from 0.2, `sendfile` could send part of a write

Found by [the second check of the promises](../checks/promise-check-2.md).

## How it showed

A file had been sent under 0.2, and was still open at the reload. Later calls of `sendfile` on it did not give `EINVAL`, as they should on [a mount without the gate](upgrade-by-reload-has-no-gate.md).
Beside another machine's writes, 118 of 4,733 answers mixed two writes.

## Cause

Without the gate, only a mapping may bring a file into the kernel's cache. The daemon checks that for a file's first page, and no more once the file has had pages.
A new daemon learns from the invalidator which files have had pages, and took them all for mapped. But 0.2 gave pages to `sendfile` too.

## Fix

The invalidator drops every page when a daemon starts. The new daemon now checks each request for a page of such a file, until one has come from a mapping (`page_cache/tracker.rs`).

**What remains.** Without the gate, the kernel serves `sendfile` from a mapping's pages with no request, so a file that is really mapped can still be sent torn. Only the gate can prevent that, and a restart of the node brings it.

## Test

`pages_from_before_a_reload_do_not_let_sendfile…` in `promises/without_gate.rs`. `known_bug_sendfile_from_a_mapped_file…` shows what remains.

## Cost

Without the gate, `sendfile` from a file that was mapped gives `EINVAL` after each restart of the daemon, until a mapping has read the file again. Most programs then fall back to `read`.

## Attack

A review sent a file under a real node of 0.2, reloaded that node, and sent the file again beside another node's writes. Before the fix 395 of 1,056 answers mixed two writes, and with it all 95,906 calls gave `EINVAL`.
A shell that had been started from the mount before the reload ran on, and the file could still be mapped.
