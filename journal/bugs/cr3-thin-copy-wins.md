# CR3, CR4, CR5, CR8. A thin copy won elections that a full copy could have won

An independent check found these on real nodes, with a thin copy in a dead server's seat. No synced write was lost.

| | trigger | effect |
| --- | --- | --- |
| CR5a | The primary stops, and the full copy cannot reach etcd for 0.6 s. | A mapping on the thin copy's node was stale for 0.1 s. |
| CR5b, CR8 | The primary dies, and its last record has reached only the thin copy. | Sound nodes lost their locks and leased writes. |
| CR5c | The same | The dead node's lock passed on after 6 s. |
| CR3 | The full copy is 240 ms away, or cannot reach etcd. | The thin copy won again after each handover, for 35 s or for ever. |
| CR4 | The full copy is 100 ms away, and etcd is slow. | The thin winner never handed over. |

## Cause

A thin copy was an ordinary candidate, and its successor took it for the failed primary. In CR4 each answer came between two drains of 70 ms.

## Fix

[The thin copy relays its records, and claims the epoch for the full copy](../thin-copies-in-elections.md). That page has the costs.
[TH11](th11-thin-winner-fences-sound-nodes.md)'s fix had already mended CR5a, CR5b and CR8 for a single thin epoch.

## Test

`scenarios/thin_elections.rs` in the replication crate. Cases TH11c and TH11d cover a thin copy that has to win.
