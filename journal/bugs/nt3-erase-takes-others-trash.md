# NT3. `erase` destroyed another user's messages in the trash

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

Ada and Bob shared 20 messages by hard links. Bob deleted his names while `erase` was discarding Ada's 3,000 files. `undelete` brought back one of his 20, and both commands exited with 0.

## Cause

The command read the trash's log once, to learn which files other paths could bring back. The primary later freed any hidden file that it was told to, whichever removal kept it.

## Fix

The new call `DiscardBefore` says how far the command has read the log, and the primary refuses a file that a later removal keeps. The command then reads the log again, and decides anew.

We looked for a way that works at version 3: to wait until a file is hidden, and only then to read the log. But the only call that tells an open file from a linked one is the one that frees it.

## Cost

`erase` is refused until the cluster is at version 4, before it has removed anything. The program of 0.4.0 still sends the old call, and still has the bug.

## Test

Case NT3, and `a_file_is_not_discarded_for_a_caller_that_has_not_read_its_last_removal`.
