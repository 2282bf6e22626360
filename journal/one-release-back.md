# Running beside only the last release

> - **Problem.** About 80 comparisons of versions kept three older protocols alive, with twelve known bugs of their own, two of which lost data.
> - **Options.** Fix each, or run only beside the last release.
> - **Decision.** Run only at version 4 or later. Stored data of every version still opens, through `migrate`.

## Why

Most of those bugs were in the older release, or needed a message that it lacked, so no fix could reach them. And each change to fences had to be made twice, for deadlines and for tags.

## What we had to keep

- **Raising the oldest version alone strands data.** A node refused versions 2 and 3, while `migrate` said that a cluster with an id needs nothing. Finalizing only ever rewrote a directory's identity, so `migrate` now does that for a stopped node.
  Doing it at every start would have been simpler, but installing a package would then be an upgrade that cannot be undone.
- **An empty disk** starts at its cluster's first version, which may now be too old. It starts at version 4.
- **Version 4 still sends two messages of version 2**, if a volume has stored state from then: a warning, and a session's missed takeover. We first took both for dead. Ignoring the warning would have held an `fsync` for ever.
- **`LostLeases`** is turned into numbered losses as it is read.
- **A small recovery table** lasts until its node is restarted, so it is still grown.
- **The node still notes a process's exit guard.** A comment said that only the library of 0.4 needs that, but that of 0.5 relies on it when it repeats a refused call.

## Refusing the rest

Releases 0.4 and 0.5 both call themselves 0.4.0, and a supervisor answers no question about itself. Only that of 0.5 keeps a list of its mounts, so `doctor` and the package look for that file.
The daemon does not, since a cleaned runtime directory would then keep a sound node down.

The `prune` of 0.4 can still make `verify` report a loss (BB4b). A new format of the repository would stop that command, but also every cluster of 0.5 that shares the repository.

## Tests

The upgrade tests had run this source against itself, with one more version number. They now also build release 0.5 from the history, and have its `check` upgrade, roll back and finalize under load.
That build also makes the backups without a trash, which this release can restore but no longer write.

Tests that were only about versions 2 and 3 went. Twenty of replication's had been pinned to one of those, and now run at versions 4 and 5.
The store's random tests had imported as version 3 did, without being told of doubtful damage. They now accept the loss, which has the same effect.
Cases AF5 and BF2 had used the small recovery table, and now open four times as many files.
