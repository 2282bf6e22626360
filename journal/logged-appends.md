# Logging appends

> - **Problem.** An append waited for the node, only to learn its descriptor's offset. In [a burst](small-bursts.md) callers sleep, so each delivery was woken twice, and that was a quarter of the primary's time.
> - **Options.** Ask the node for the offset later, predict it under an exclusive lease, or have the node leave it in the process log.
> - **Decision.** The last. A burst gains about a half on eight cores. **A lone write and fsync gains nothing.**

## The options

The engine needed no change for appends as such. The simulator had always logged them, since it has no descriptors. The whole difficulty is the offset, which `lseek`, `read` and an upgrade need.

| | why not |
| --- | --- |
| Ask the node when the offset is needed. | A lazy descriptor outlives its daemon, and the next daemon could not answer. That is why we had [set the idea aside](engine-time.md#what-limits-a-burst-now). |
| Predict the offset, while nobody else can change the size. | Every open for writing and every truncation would have to recall that lease. |
| **The node writes the end into the process log.** | Chosen. The process keeps that memory mapped, whatever becomes of the daemon. |

The first two were not built. The node writes the end before it frees the record, so an append without an end always counts as lost, and fences its process.

- **A channel has one logged append under way.** A second waits, as before. So one word is enough, and a writer that never syncs still meets admission control. So does any append of over 16 KiB.
- **A descriptor whose offset has once been waited for logs no more appends.** That wait sleeps in short steps, and would be slower than an ordinary call if it came after each append.
- **An open with `O_WRONLY | O_APPEND` brings a token**, so that a delivery's only append is logged too. A create had shown that its process has no fence to be told of. An open does not, so the engine checks that.
  `O_RDWR` brings none, because Dovecot's sessions hold their logs open that way, and a token keeps other processes from caching the file.
- **An append can pass the largest size**, which a process cannot see coming. So logging stops before a file reaches 2^62 bytes.

## What it gained

These are alternating runs of 3 s at opt-level 2, with three nodes and 80 callers on eight cores of a busy machine, all on tmpfs.

| | appends wait | they are logged |
| --- | --- | --- |
| the burst, MB/s | 90; 71 | 131; 115 |
| the heavy callers' cores | 1.8; 1.2 | 0.7; 0.9 |
| light mail's p99, ms | 15; 52 | 5; 13 |

## A wrong guess

We expected a lone write and fsync to lose a third of its time, since it makes one round trip in place of two. But a caller that polls pays only a few µs for a round trip. The 20 to 30 µs of a write are the engine's
own work, and the fsync now waits for that. One process opened, appended, synced and closed 2,500 times in each way, with pauses, against one node:

| write and fsync, p50 / p99 in µs | waits | is logged |
| --- | --- | --- |
| the two ways in turn | 78 / 218; 84 / 209 | 97 / 216; 87 / 216 |
| one way after the other | 79 / 183; 65 / 159 | 83 / 200; 56 / 116 |

`bench mail --style write` had 107 / 356 and 85 / 315, and then 132 / 372 and 104 / 333. So the p99 is unchanged, and the median may be some 10 µs worse.
