# The journal

One page for each decision: the problem, what was tried with its numbers, and what we got wrong.

## The fsync

- [What the benchmarks time](benchmarks.md)
- [The baseline](baseline.md)
- [The core loop: one thread, and how it waits](core-loop.md)
- [Shards: one node on many cores](shards.md)
- [Where the engine's time goes under Dovecot and under a burst](engine-time.md)
- [Who gets the processor while a caller waits](waiting.md)
- [Flushing the journal: `msync` or direct writes](flushing.md)
- [Waiting for the disk](waiting-for-the-disk.md)
- [Waking the flusher](waking-the-flusher.md)
- [The journal's format, and how its space comes back](journal-format.md)
- [Links between nodes](links.md)
- [Execute at once, and hold the answer](answers-wait-not-calls.md)
- [Bursts, and pacing](bursts.md)
- [Three throttles, or one fair queue](throttles.md)
- [A burst that outlasts the disk](sustained-bursts.md)
- [Cold mailboxes, and what the core does for a call](cold-mailboxes.md)

## The two ways in

- [The mount](fuse.md)
- [Keeping the kernel's memory true](watches.md)
- [The client library](client-library.md)
- [Opening a file without the kernel](blanks.md), replaced by [lazy descriptors](lazy-descriptors.md)
- [The cache in the process](process-cache.md)
- [Extended attributes and holes](extended-attributes.md)
- [Real mail software](mail.md)
- [What bounds a Maildir delivery, and Dovecot's](deliveries.md)
- [The three commits of a Dovecot delivery](dovecot-commits.md)

## Sharing files

- [File leases are held by nodes, and survive a takeover by validation](file-leases.md)
- [A hot file: move the lease, or send the operation?](hot-files.md)
- [Fair locks that add no deadlock](lock-fairness.md)
- [Passing a lock on without a commit](lock-handover.md)

## Copies

- [Replication: one way for an epoch to begin](replication.md)
- [Five seconds, for a call whose beginning cannot be seen](deadlines.md)
- [Imports: never give up a state before the next is whole](imports.md)
- [Damage: never restart empty, and repair by the block](damage.md)
- [Full journals: no deadlock, and no node left waiting](full-journals.md)
- [Full and slow disks: carry on without them](sick-disks.md)
- [The primary's view of a volume](volume-tail.md)
- [The shared area: where the contents of files live](shared-area.md)
- [Cleaning segments](cleaning.md)
- [Upgrades: the version travels with the data](upgrades.md)
- [The worst second of a long run](stalls.md)
- [Figures for takeover, rejoin and a hot file](takeover-figures.md)

## The fleet

- [The map: a swap that nobody can hold up](map.md)
- [A map that goes back in time](restoring.md)
- [Placement, repair, and a node that does not notice the fleet](placement.md)
- [Seeing a running cluster](operating.md)
- [The health of the whole cluster](cluster-status.md)
- [Every `EIO` has a cause](eio-causes.md)
- [Backups: our own format, and not restic's](backups.md)
- [What a local user could do, and what the kernel lets us refuse](local-users.md)

## How we know

- [The simulator, and what it found](simulator.md)
- [Two small models, checked in every state](model.md)
- [Checking the promises on real nodes](check.md)
- [Clusters for tests: the real command, and nothing left behind](test-clusters.md)
- [A tree that a storage engineer can read](readability.md)
- [Attacking replication and the engine by reading](attacks.md)
- [Fault tests that were changed, and whether they are as strict](changed-tests.md)
- [Auditing the promises on separate machines](audit.md)
- [From empty servers to moved mail](way-in.md)
- [Revoking keys, and rotating the authority](keys.md)
