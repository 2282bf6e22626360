# The cache in the process

**Problem.** More than half of Dovecot's file calls are `stat`, `fstat` and small reads, and each was a round
trip to the daemon's one busy thread.

**Decision.** The library answers them from a private cache. The node fills it through its replies, each
entry expires with the lease that it was made under, and the node revokes entries through hashed generation
counters on the control page.

**Its number.** 56% of the calls of Dovecot's deliveries stay in the process, and deliveries are 13% faster.

## What gives Dovecot hits

We traced a delivery before designing anything. Dovecot opens each index file afresh, calls `fstat`, reads
it once, and then keeps asking whether it has changed: `stat` by name, and a `pread` at the old end. Most of
its other stats are of a file that it has just written, before that write is committed. With thousands of
mailboxes, almost nothing is asked for in two deliveries in a row. So:

- A cache of earlier answers would seldom be hit. The reply to every change brings the new names and
  attributes, and the reply to an `open` brings the contents of a file of up to 16 KB.
- A read at the end of a file is answered from the cached size.
- The first design said that nothing uncommitted may be cached. That would have lost the stats after each
  write. R5 already lets a process see its own uncommitted names and attributes, and the cache is private, so
  the rule became: cache what the node could answer *this process* at once. If the change is then lost, the
  node has stopped being the primary, which revokes everything.

## Where the deadline is

The plan was a deadline for each volume on the control page. The daemon would have had to refresh it in
every turn for every volume in use, and two volumes could collide on one slot. Instead each entry carries the
end of the lease as it was when the entry was made. That costs one miss per entry every three seconds, and
needs no table.

A lease can also end early: by a handover, or because a restarted daemon replaces its old session at once.
The first advances the counter that all entries depend on. For the second, a cache belongs to one channel,
which ends with its daemon.

## Counters

A counter holds the number of the last revocation that hashed to it, and an entry holds the number at which
it was made. So a reply that was overtaken by a change is invalid on arrival, with no further protocol.

With one counter per inode, creating `dovecot-uidlist.lock` would invalidate every other name in the
Maildir, twice per delivery. On the primary's node a name therefore has its own counter, and a second one
for the directory's permissions. Elsewhere the unit is the file lease, so any change to a directory
invalidates all its names.

The alternative was AFS-style callbacks: the node remembers who has cached what, and writes to each
process's own memory. That hides all activity from other users, but costs the daemon a table entry for every
answer and a loop for every change. We chose shared counters, with a secretly keyed hash.
[semantics.md](../docs/semantics.md) says what a watcher can still learn.

## Logged writes

A logged write returns before the daemon has read it, so the daemon cannot revoke in time (R9). A writer
could advance a counter itself, but then the page would be writable, and any process could set a counter back.
So a file is not cached while another process may log writes to it. A process's own logged writes invalidate
its own entries, through atomics, since a signal handler may be the writer.

## Listings

Attributes with every listing would be wasted on Dovecot, which lists large directories and reads sizes and
flags from the names. So the node sends them as read-ahead does: when a process asks for the first name of a
listing, it gets the next 4, and then runs of up to 64 for as long as it asks for the name that follows.

## What it gained and cost

These are medians of three alternating runs of `scripts/compare` on an idle 32-core machine, with the range
in brackets, before shards. The commits are ecd182d and 280e2e2. The first two rows ran for 20 s. The
others ran for 5 s or less, so they only show the direction.

| a second | without | with | calls answered in the process |
| --- | --- | --- | --- |
| Dovecot LMTP, Maildir, 1,000 mailboxes | 956 (897 to 975) | 1,081 (1,012 to 1,086) | 56% |
| Dovecot IMAP mix, 400 mailboxes | 1,681 (1,665 to 1,690) | 1,817 (1,716 to 1,989) | 60% |
| LMTP on a node that is not the primary | 480 (466 to 498) | 454 (442 to 509) | 35% |
| `ls -lR`, 30,000 files; share of ext4 | 3,487; 0.02 | 88,840; 0.66 | 97% |
| `tar c`; share of ext4 | 17,035; 0.22 | 22,996; 0.30 | 80% |
| creating those files | 14,657 | 13,864 | 0% |
| open, append, fsync, close; journals on tmpfs | 22,810 (21,696 to 23,910) | 19,434 (17,923 to 20,049) | 0% |

The shares of calls are from separate runs on a busy machine. The `ls` row includes the change to extended
attributes that is described below. The IMAP mix's p99 rose from 26 to 28 ms.

- **The last two rows were a loss.** Those processes never look at a file, and the daemon made entries for
  them all the same. Now a process gets entries only for the 128 replies that follow one of its misses.
  That left Dovecot's share of hits as it was. The two rows have not been timed again.
- **A delivery gains less than its share of calls,** because it waits for three commits. Nearly all of its
  remaining calls are opens, writes, locks and syncs, which no cache can answer.
- **Another node gains nothing for deliveries.** There every change waits for a commit and gives back the
  leases that it touches, so its reply can bring no entries. The hits were already cheap, since the node's own
  cache answered them. A reply that granted a new lease could save round trips, but no commit, and was not built.
- **`tar` still makes one round trip for each `open`,** and waits for it most of the time. Opening from the
  cache would have to keep a file alive that the node does not know to be open, and was not built.

## Checking

The simulator runs the real cache, batches and revocations (`emberfs-sim --caching`), and passed 5,600 seeds. Four
planted bugs are caught: no deadline, no revocation at the primary, none when a lease is returned, and caching
beside another process's logged writes. The tests on real clusters (`library/cache`) were run once with each of
those four bugs and three more: no general revocation, no check of credentials, and no invalidation by a
process's own writes. Each made at least one test fail.

## Wrong guesses

- The last of those bugs survived 3,000 seeds. The history's checker excuses a logged write until an fsync
  covers it, even for readers on the same machine, so it had never checked R9 for them. The simulator now
  fails any hit on a file that has a write waiting in a log.
- With every `stat` cached, `ls -lR` was still at 0.02 of ext4. It asks each file for its ACL, and that went
  through the kernel's path walk. The library now gives that refusal itself.
- Deciding who may cache a name showed a hole that was there before. The map answers lookups in the
  directories above a volume, and the library's walk checked the right to search only in the last of them.
