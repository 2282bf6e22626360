# Upgrades: the version travels with the data

**The problem.** A node refused any peer with another wire version, so a new format meant stopping 1,200
servers at once, with no way back. Stored types were derived postcard, in which reordering two variants
silently changes the meaning of every disk, and several were decoded with `expect`.

**The options** were to negotiate on each connection, to keep a cluster version in the map, or to carry the
cluster version in each frame.

**The decision.** There is one protocol version for all formats, and later versions only add to it. Each frame
carries its sender's cluster version, and a node records a higher one on its disk before it decodes the frame.
`emberfs finalize` raises the version on one node, and has that node send a message to every other.

## Where the cluster version lives

These were compared on paper, and only the last was built.

| option | what was wrong with it |
| --- | --- |
| Each connection uses the lower of its two ends' versions. | A record is encoded once, and is then journaled, relayed and digested as opaque bytes. A primary would have to know every node that might ever hold the record, and a node could not roll back past its own disk. |
| A version in the map, which nodes watch. | Nodes hear of it at different times. One that has not heard can store a new record and then be rolled back. CockroachDB closes that gap with two phases, each acknowledged by every node. The entry would also have to survive a restore of etcd. |
| A version in each frame. | A new cluster starts at the oldest version that its release supports, and an engine thread waits for one flush in each upgrade. |

The last needs no agreement, because the version follows causality: whoever holds new data has first received
a frame with the new version. The survey that `finalize` makes only keeps an operator from cutting off a node
by mistake. The version took the unused top byte of the frame's length, so it adds no bytes.

A hello does not raise the version. Suppose that a release two ahead is started on an empty disk, and so assumes
the oldest version that it supports. It would otherwise finalize the cluster by connecting. Instead it sees that
its peers' version is too old for it, and sends nothing.

The library cannot be finalized, because it stays loaded for as long as its process lives. So the daemon offers
it a range, and the library takes the newest version in common. The range ends at the cluster version, and not
at the daemon's newest, because process logs outlive a rollback.

## The second build

`make next` builds the same source with one cargo feature. That build supports protocol version 2, at which the
primary adds a metadata key that version 1 lacks to its records. So the new data is sent, journaled and
digested. A test removes the version from such a disk, and checks that the old build then cannot decode it.

A patch against a copy of the tree would have kept the feature out of the source, but would break at every nearby
edit. Building the previous release from git is the right test once there is one, and `--upgrade-to` takes any build.

| how it is built | processor time, on a busy machine |
| --- | --- |
| optimized, like the release | about 8.5 minutes |
| `opt-level = 0`, with `package."*"` at 3 | 13 minutes. The override also applies to build scripts, so cargo compiled the dependencies again. |
| `opt-level = 0` for each of our packages by name | 2 minutes |

## A reload fenced lock holders

The first upgrade under `emberfs check` failed none of 76,940 calls. That was luck: only 796 of them concerned
locks. With two clients on each node that do nothing but lock, 7 calls failed, because a lock ends with its
daemon's session. The runbook had said "choose a quiet hour".

Keeping the session across a restart would need the routes' reply slots and leases to survive too. Instead, a
stopping daemon leaves new lock requests unanswered, for the kernel to resend to the next daemon, and waits up to
a second for the held locks to be released. A process that holds a lock is still given further ones, as Dovecot
needs. The test keeps the contending clients.

The first version closed the process logs at the start of that second. One call in 301,797 then failed: a `readdir`
of a lazy directory, which needs the log even to fall back to the mount. The library waits for the next daemon by
making a request through the mount, but the old daemon was still answering those. Now both close together.

A later run failed one write in 104,981 calls. A stopping daemon simply stopped reading the mount. But the write was
waiting for this node's page cache to be invalidated after a truncation, and that takes a lookup through the mount.
The daemon gave up after 2 s, and writers of that file on other nodes waited as long. So the daemon now goes on
reading, serves only the invalidator and reads of pages, and leaves the rest unanswered. It lists those in a file,
because the next daemon would otherwise take a resent change for one that may have been made.

The third failure was a process that waited 10 s for its own `flock`. The library makes a lazy descriptor real by
opening a reserved name, which the kernel turns into a lookup and an open. The old daemon had answered the lookup, so
the new one took the open for an ordinary one, and gave it a second handle. The kernel then locked through one handle,
and the library unlocked through the other. A crash could always do that. The library now looks the name up again if
its connection has changed meanwhile. Each of these three failures has a test that failed before its fix.

## Golden bytes

Samples that are written by hand miss the variant that somebody adds next. `serde-reflection` finds variants, but
needs each nested enum to be named, and most of ours are private. So `testing/golden` has a small deserializer
that invents values until every variant has appeared. Bytes alone would not notice that two numeric fields have
changed places, so each sample is kept with its meaning in RON. A scan of the source finds the types that no
sample reaches.

Layouts that serde does not describe are guarded by the disks of a real cluster, kept in an archive.
