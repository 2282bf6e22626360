# HA3. A held volume without a primary could be removed

Found by an independent check of [the guard for holds](bu10-sy8-missed-holds.md).

## How it showed

Two of a held volume's three disks were lost, in a cluster that backs up by hand. `volume remove --destroy-files` then destroyed the third copy, with mail that no backup had.

## Cause

Only a primary could report the volume's mark, and the guard took its silence for "not held".

## Fix

Each node's summary says which of its copies have the mark. A copy that has crashed may have it only in its log, so the undigested records of a volume without a primary are searched too.
If the volume cannot be asked, the guard refuses when any copy has the mark. It also refuses when no copy can say, and a node that might is silent, late or of release 0.6.

| option | why not |
| --- | --- |
| A key in the map that `hold add` writes | It would miss the holds of release 0.6, need version 6, and be lost in a restore of etcd. |
| Reading the shared area on the thread that answers queries | A disk that hangs would silence its node. The read has its own thread, and 100 ms. |

A copy that is behind the hold says "not held", which counts if the only copy that knows better is silent. A mark that no copy can read counts as absent, since such a volume must be removable.

## Test

Case HA3.

## Cost

A query reads one row for each copy, and takes up to 100 ms longer beside a disk that hangs. A mark whose hold has ended while the volume was down refuses the removal until the volume has a primary, or its nodes are forgotten.

## Attack

An independent check read the change and repeated the case, whose new wait leaves it as strict. It found only the gaps that are named above.
