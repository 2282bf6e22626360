# CR1, CR9. A thin copy confirmed nothing while it was filled in, which could last for ever

An independent check found both on real nodes. A server had been dead for `repair_after_s`, so its thin copy was being made a full one.
A second death then stopped the volume until all old mail had been copied, and the first server's return did not help (CR1). That is the usual end of a dead server in three racks.
If the volume was larger than the main disk, the copy filled that disk, dropped what it had and began again: 23 GB in 70 s, for a volume of 400 MB (CR9).

## Cause

The primary made the seat a full one first. The copy then lacked more than its seat allowed, so it took no records and imported everything. It staged that import beside its old state, and what is staged cannot age to a slow disk.

## Fix

The copy [keeps its thin seat, and fetches only the old bytes](../filling-in-thin-copies.md), straight into their place. The seat becomes a full one when it has them all.

A copy can still have to import everything again: a former thin copy that is given a full seat, a full one whose disk has gone back, and any fill-in before version 6.
On a disk that is low it now gives up its old state, as a copy does that is far behind, so that the new one can age. A member does so only once the others have committed beyond its log.

## Tests

`scenarios/fill_in.rs` in `replication`, the last three tests of `store/tests/thin.rs`, `a_thin_copy_fetches_no_old_bytes_that_would_leave_its_disk_low` in `rocks`, and
`once_seats_are_lent_no_single_fault_stops_a_volume_and_every_repair_ends` in the simulator. Cases CR1a, CR1b and CR9 pass on real nodes, with their limits unchanged.

`no_seat_is_lent_while_another_copy_is_filling_in` now runs at version 5, since no later one gives a full seat to a thin copy.
The planner's test demanded that no fill-in begins while the other replica is behind. It now demands the opposite, and the primary itself refuses that before version 6.

## Cost

Four messages in version 6. Until a cluster is finalized it still has CR1, since release 0.6 can fill in only the old way. Old bytes come file by file, and not in whole packs.
