# Load must not chase a volume

> - **Problem.** With no fault, 24 overloaded servers made about 300 planned handovers a minute ([FL2](checks/24-machines.md#what-is-wrong)).
>   A volume that leaves its mail processes makes all their calls remote, so each move adds load.
> - **Options.** Raise the limits, move nothing under load, let every volume rest after any move, or shelter only the volumes that were shed.
> - **Decision** (R19). A volume that is shed stays with its successor for five minutes, and then returns to the node that shed it.

## The loops

These are from reading the code. The fleet's logs did not give each handover's cause.

1. A slow server shed its volumes, and the leveler gave it others at once, since its probation held only in some shards ([CR7](bugs/cr7-probation-in-one-shard.md)). A slow disk had no probation at all.
2. The successors then led more than their peers. The leveler evened that out with the volumes that they had led longest, which were their own.
3. A successor became a straggler in turn, or its journal filled, and the volume went to the third copy.
4. When the first server had recovered, it got back a count of volumes, and not its own.

## Options

| option | why not |
| --- | --- |
| Higher limits | Any fixed limit is crossed at some load, and a starved server would be found later. |
| A node that has itself been found late complains of nobody | A straggler on a lossy link complains of sound nodes by chance, and would silence its own witnesses. |
| No leveling while the giver is loaded | A site that returns in the busiest hour would get nothing, when that helps most. |
| Every volume rests after every move | After a restart the node's share would be late (promise 118). |
| **Shelter what was shed** | Chosen. Only the moves that load may have caused are damped. |

A sheltered volume still leaves a slow disk if both other journals have been under half full for 10 s. All three copies take the same records, so load would fill those too.
We first looked only at the present fill, which dips at each checkpoint. The volume then still moved nine times in half a minute.
It also leaves a disk that misses its quota of digestion. Without that, the simulator kept a volume on a second crawling disk for 12 s, since its small journals were never at ease.

## Figures

These are from the models, and not from a fleet.

| test | before | after |
| --- | --- | --- |
| Every primary is far: moves in the first five minutes | 2 in the first minute | 1 |
| Three of 24 nodes shed all that they lead: other volumes that move | not counted | 0 |

## The price

If a successor is really starved within five minutes of taking a shed volume, that volume is slow until they have passed. Its own volumes leave at once.
The first move is not prevented: a server that is slower than two of its peers still hands over, although its mail processes stay.

An independent check on real nodes: a successor whose flushes then took 450 ms, or hung, passed the sheltered volume on within 3 s, and no call failed.
