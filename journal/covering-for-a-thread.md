# Covering for an engine thread

**The problem.** With each shard tied to one thread, a call waits for every turn of that thread's other shards, even while another thread polls
with nothing to do. A model said that sharing the work would halve the p99 of that wait ([the trace](server-tail.md)).

**Options.**

- *Every thread polls every shard.* Each idle pass would move all shards' state between the cores' caches. It was not built.
- *More threads.* In the model, two that cover for each other beat four that do not, up to 0.7 cores of work.
- *Covering*, which was built. A shard keeps its home thread. A thread that polls and finds nothing looks at when the others' passes began. If one is
  over 25 µs old, it gives a turn to any of that thread's shards that wants one and is not running. That also covers a thread that was preempted between turns.

A thread with only one shard is [no longer covered for](small-bursts.md#second-round). A node with one active thread pays an uncontended lock for each shard and pass.

**Measured** under `bench server` with journals on tmpfs, switching every 125 ms within each run, on 32 cores with a load average of 85 to 105. Times are in µs.

| write and fsync, 70% of the load, short time slices | without | with |
| --- | --- | --- |
| p50 | 333; 384; 267; 350 | 334; 373; 240; 342 |
| p90 | 1,203; 1,408; 742; 1,853 | 1,111; 1,228; 666; 1,522 |
| p99 | 4,297; 5,288; 3,392; 8,503 | 3,985; 4,293; 2,509; 6,087 |

At the whole load, once calls had become cheaper, the p99 went from 2,476, 2,929 and 4,219 to 1,773, 1,708 and 3,244, and the median did not move.

**With the default time slices it did not help.** The median fell by up to 8%, but the p99 was worse in five runs of seven. The tail on so busy a machine was the
scheduler's, and a thread that is preempted while it covers holds a shard that is not its own. It has yet to be measured by itself on an idle machine.
