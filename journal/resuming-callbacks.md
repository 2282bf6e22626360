# Resuming callbacks after a takeover

## The problem

A node registers a callback for each file that is open through its mount, and registers them all again with a new primary. That primary did not know what the node's kernel had missed, so it
invalidated every file. The node's callbacks had also lapsed in the outage, so it fetched every file's size a second time. Each of those is a lookup through the mount. With 100,000 idle files in 32
volumes the node's mail stopped, and did not start again ([SX2](bugs/sx2-open-files-outlast-a-takeover.md)). The manual allows 262,144.

There were two faults. The work was not bounded, so it fed itself. And it followed the number of open files, although almost none had changed.

## Bounding the work

This part needs no new message, so it also holds at version 4 and beside primaries of release 0.5.

| what looked at every open file | how often | now |
| --- | --- | --- |
| the search for the next file to restore, while any volume was still down | in every turn | It skips a volume that is down. |
| the route's search for closed files | at each renewal, which is every 50 ms once calls wait | Closes are listed as they happen. |
| the route's filter of open files | the same | It is sent once in 100 µs for each file, and is full from 32,768. |
| the tracker's round, over all shards' files | 45 times a second, under the mount's lock | It looks at the records that have changed lately, and at 256 others. |
| the primary's search for unacknowledged invalidations | five times a second | It has a set of them. |

The dispatcher also took the invalidator's reports without limit, and each report can cause the next. It now takes 32.

Each primary allowed 64 invalidations at a time, so 32 volumes allowed 2,048, and each resend became another lookup. The node now has one window of 32, and drops resends.
It holds the rest back, and with them their acknowledgements, which is as safe as a slow network. A file that a local call uses passes at once. From version 5 the primary says when another node's call waits for one. At version 4
such a call waits its turn behind at most 64 files of each volume.

## Skipping what has not changed

| option | why, or why not |
| --- | --- |
| The node names a position in the stream, and the new primary reads the records since. | This was our first idea. But a takeover takes 3 s, by when those records have been digested, and the journal cannot be read by position. |
| Each replica remembers the inodes of its recent records. | Every replica would decode every record in the engine's thread, on the path of every fsync. |
| The node compares each file's size and owner with the primary's. | It needs no history, and so is the easiest to trust. But the new primary would read every open inode from its disk, so the cost would still follow what is open. |
| A metadata entry for each changed file. | It needs a bound, and a way to say that it has overflowed. |
| **A bitmap of changed files in the stream.** | It has a fixed size, and fills up gracefully. A missing word means "all", which is also right for a volume from release 0.5. |

The bitmap has 2,048 bits in 32 entries. A record that changes a file with a callback sets that file's bit, unless it is set. Every 2 s the primary clears the bits that every kernel has caught up with.
A new primary sets the bit of every file that it changes, and clears none, until each inherited session has resumed or ended. So the bitmap holds through any number of takeovers, also for a node that never reached some of those primaries.

The primary knows only of changes that it would have reported. The node knows the rest, and doubts:

- each file that it opened, changed or refreshed in the 6 s before its primary last had everything committed, or since. That covers lost unstable writes, changes that timed out, and lookups that failed in the outage;
- each file whose refresh from an earlier takeover is not done;
- each file on which a write lease is out, which the primary adds to its answer;
- every file, in a new session or daemon, or if one of the two new messages is lost. After `accept-loss` every session is new.

The tracker asks the engine about each file when a lapse ends, and restores only those in doubt and those with pages. That also spares a daemon that was frozen for less than a term.

## What still follows the open files

- The list of callbacks is sent once, at about 4 bytes a file, and each side walks it.
- A node that lost its session, or whose daemon has restarted, refreshes every file. So does one whose own primary failed. That work is in the background, and within the window.
- While such a sweep lasts, the volume acknowledges no revocation of a tag, so a lost node's lock in another volume passes on later. That was so before.

## How it is checked

The simulator's kernels had cached nothing. With `--idle-files` they keep sizes as the tracker does, and a run fails if one relies on a size that lacks a synced append. Two planted bugs show that the check can fail.
Our first version of it could not see one of them: every node had every file open, so some other node's callback always set the bit.

Writing the directed tests found an older bug, [SX5](bugs/sx5-resent-create-has-no-callback.md).
