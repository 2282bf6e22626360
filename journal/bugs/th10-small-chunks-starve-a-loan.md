# TH10. Thin copies were not seated under load

## How it showed

48 machines of 8 cores had the target's load, and lost a site. After 85 s, 1,048 of 1,474 volumes still had no third seat, and the rate of seating was falling. A second fault then stopped 54 volumes. Nothing was lost.
From the seats' times, a primary sent about 3 MB/s, where `rebuild_floor_mb` promises 32. Mail added 27 MB/s after the horizon, so each copy took longer than the last. Our 48 nodes on one machine had had too little load to show it.

## Cause

A chunk carried 8 ms of the rate that its transfer had reached, and four were in flight. If a chunk's round took over 32 ms, each smaller chunk lowered the rate, and so the next size, down to 32 KB.
A round passes through four threads of low priority. Every rebuild on a busy or distant node had the same fault.

## Fix

| option | why, or why not |
| --- | --- |
| At least 8 ms of the floor, or 256 KB | The fleet's 94 chunks a second would then carry 24 MB/s, which is less than mail adds. |
| Double the size while the node is below its floor | A narrow link would get 4 MB in flight. |
| More chunks in flight | Both ends must agree on that number, and the exporter reads one at a time anyway. |
| **The size that would bring the node to nine tenths of its floor, but at most 80 ms' worth** | A link that is full stops the growth by itself. An importer asks again after 100 ms. |

A node that its pacer holds at the floor has the same chunks as before. On a link of 2 MB/s they have 160 KB, where they had 32.

| a thin copy with 100 MB of new mail; one run each, on a busy machine | before | after |
| --- | --- | --- |
| at a round trip of 60 ms | 25.0 s | 4.3 s |
| at 100 ms | 40.7 s | 4.8 s |

## Test

`a_transfer_whose_chunks_are_each_delayed_still_comes_near_the_floor`

## Narrow links

The larger chunks first made a narrow link worse, as an independent test found too. An importer asks again after 0.1 s, and the exporter resent at up to 2.5 MB/s, so copies of chunks that were still on their way filled the link.
Below 20 Mbit/s that had always stopped a rebuild for good. Chunks now get the time that such a link needs, and resends back off (`resync/resends.rs`).

| a new copy of 15 MB; one run each | before | larger chunks | and resends that back off |
| --- | --- | --- | --- |
| 40 Mbit/s | 3.6 s, 16 MB sent | 5.8 s, 27 MB | 3.4 s, 16 MB |
| 10 Mbit/s | not in 60 s, 75 MB | the same | 14.4 s, 18 MB |

The price is that a new copy whose connection breaks waits longer for its lost chunks: up to 1.7 s at the full rate, and eight times that if it keeps breaking.
An independent test broke it every 2.5 s at 100 Mbit/s, and the copy took 33 s instead of 15. The test is `an_importer_that_keeps_asking_gets_ever_fewer_copies_until_a_fresh_chunk_arrives`.
