# Retiring protocol version 1, and migrating a cluster of release 0.2

> - **Problem.** Running beside release 0.2 kept 15 fixed bugs open until `finalize`, and a cluster that
>   0.2 had founded never got an id, a seal key or nonces.
> - **Options.** Keep running at version 1, give out the id while running, or migrate once while stopped.
> - **Decision.** `emberfs migrate`, on a stopped cluster. It costs one outage, and cannot be undone.

## The problem

Release 0.3 compared the cluster version with 2 in 73 places. Each was a second behaviour that the tests
had to cover, and most of those behaviours were known to be wrong. Three more bugs outlasted `finalize`,
because it could not give a running cluster a new name. Two clusters of one name could harm each other (O1),
anybody who could write to etcd could forge entries (half of O4), and an old order could remove a later
volume that had the same number and path.

## The options

These were weighed on paper, and only the last was built.

- **Keep version 1.** Every new mechanism would have needed three behaviours.
- **Give out the id while running.** Nodes would accept two names and unsealed entries for a while. That is
  the very mode that we wanted to delete, and somebody would have to decide when it ends.
- **Migrate while stopped.** No node ever accepts both forms.

A cluster that 0.2 founded and 0.3 finalized is at version 2, so it still upgrades while running. It keeps
those three bugs until it is migrated, which it can be at any later stop. `emberfs doctor` says so.

## The design

The first step draws the key and the nonces into a draft file, rewrites the map entry by entry, and only then
names the file `migration.json`. The second step applies that file on each server: first to the configuration,
which older releases then refuse, and last to the identities, without which this release does not start.
The cluster goes straight to the newest version, since there is nothing to roll back to.

**Nonces are listed, and not derived.** We first meant to hash the id with the volume's number, which needs no
file. But the stale copy of a removed volume would then get a nonce too, and the old order to remove it, which
has none, would stop matching. Only the volumes that are in use get one.

**The journal is not rewritten.** A copy keeps the nonce that it first learned, and writes that back to the
map. Letting it learn one from the map would let a stale copy take a later volume's. Rewriting the journal
offline would need a second path through its recovery. So the list lies beside the journal, and is applied
whenever the journal is read.

**Backups keep the plain name.** A backup carries the cluster's name and id. With a new id, every schedule would
have stopped, taking the old backups for another cluster's, and a restore would have brought back volumes that
were removed after the migration. So a migrated cluster has the setting `migrated`, and its backups carry no id.
Two migrated clusters of one name must therefore still not share a repository, and [the second is refused](bugs/bk8-two-clusters-of-one-name.md).

**A namesake is kept out by its authority, one last time.** The first step checks who signed the map's list of
revocations. The second checks the server's `ca.pem`, and the disk's list and record of authorities. A disk
that shows no authority is taken on the operator's word. An entry that was forged before the migration is sealed
with the rest.

**An empty disk starts at version 2** if the configuration names no first version. A peer at version 1 is
refused in the greeting, so that such a node does not finalize an old cluster by accident. The price is paid
by a node that missed `finalize` under 0.3, or that runs 0.3 on an empty disk among upgraded peers. It cannot
learn the version from them, and needs this release and `first_version = 2`. Its error says so.

## Tests

`upgrade::migration` migrates both golden directories, with each kind of map. strace kills each step at every
flush, and the first step also at every request to etcd. The step is then repeated, and must end as an
uninterrupted one does. The golden directory of version 2 turned out to have version 1 in its identities, so
the test raises that first.
