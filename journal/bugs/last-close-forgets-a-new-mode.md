# A file's last close forgets that its mode has changed

Found by a review's reading of [an earlier repair](written-file-keeps-old-mode.md#repair-do-not-take-the-kernels-word-after-a-change). This bug is open, and nobody has shown it on a real mount.

## How it would show

Beside a writer, the kernel discards a mode that another machine has set, and passes an `open` by the old one. The writer then closes the file, and the daemon sees that close before the request of that `open`.
If the caller has borrowed an id, or is outside the node's pid namespace, the daemon takes the kernel's word and lets it in. A review that killed the writers during 50 rounds of such opens did not get in.

## Cause

`may_lack_rights` in `fuse/src/page_cache/tracker.rs` is part of the record of an open file, and goes with it. What a restarted daemon knows of earlier writers goes with their last close too.

## Why it is open

No fix has been attempted. To keep the doubt for some seconds would only make the race harder, since a caller can arrange to get no processor. To keep it for good would refuse every such caller that needs a supplementary group.
A fix might remember the threads whose checks were answered during the doubt.

## Test

`known_bug_an_open_that_follows_the_last_close_is_not_judged_by_the_old_mode` in `tracker.rs` takes those steps without a kernel.
