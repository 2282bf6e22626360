# Two seeds of replication's random tests failed

Found by running 1,500 fresh seeds. Neither showed a new fault of the system. Each is now a named test in `random.rs`, which fails without its change.

## Seed 910841: a volume waited for the operator

Node 1 was paused a millisecond after the volume had been made. It had written the mark that says that its copy is complete, but had not flushed it. Node 2 then lost its disk, and node 1 later crashed and lost the mark.
Two copies were empty, so the volume waited for `accept-loss`. That is the open bug K36, whose expected failure is `known_bug_a_volume_outlives_a_lost_disk_though_its_third_copy_has_never_caught_up`.

The test already plays the operator in that case, and still demands that nothing is lost. But it recognised the case from one random image of node 1's disk, in which the unflushed mark happened to survive.
It now also plays the operator if such a mark had not been flushed, and that copy's next crash really loses it.

## Seed 910936: "importing a snapshot that is too old"

A copy had staged part of a snapshot at index 431, and changed to a source whose snapshot was at 417. The shared area refused that import's first chunk, as it should. The disk was short of room, so the copy
asked it to forfeit its old state before it had heard of the refusal. The real shared area ignores that request after a refusal (`Writer::forfeit`). The test's stand-in obeyed it, and then took the next chunk for an error of replication.
The stand-in now does as the real one does.

The copy itself believes that it has forfeited its state, until its next import has ended or it restarts. So it is no source for others meanwhile, just as if the request had been obeyed.
