# TL2. A file with `O_NOFOLLOW` lost its locks and its fence in an upgrade

Found by the independent test of the clients at 447e5fa2. [LB2](lb2-upgrade-drops-nofollow.md)'s fix had caused it, and no release has it.

## How it showed

With no fault, a process under the library locked such a file and forked. Another node then got the lock. SQLite uses that flag, and lost a committed row.

## Cause

The node expects an upgrade's `open` straight after the lookup of the reserved name. For this flag the library walked the file's path in between, so the node made a new handle. The library did not check.

## Fix

Such a file is upgraded by its reserved name, and the second walk is deleted.
After any upgrade by path, the library now looks the reserved name up again, as it did after a restart. If the file is still lazy it tries once more, and then gives `EIO`.

## Cost

`/proc/self/fd` shows the reserved name for such a file (L16). An upgrade by path takes one more lookup.
The reserved name also hid writes from inotify, so [UL1](ul1-upgrade-hides-writes.md) brought the walk back.

## Test

Cases TL2a to TL2e. Case TL2f is the comparison with tmpfs that found it, and fails without the fix.
