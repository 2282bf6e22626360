# The tail of an append on the bare mount

> - **Problem.** At 1,667 appends a second the p99 is 5 ms, where ext4 has 1, and the node uses two cores or more.
> - **Finding.** The commit is not the cause. An append makes 16 requests, and they queue for the thread that reads them and for the wake-ups of their callers.
> - **Decision.** No trial gained enough to keep. Both targets are missed.

The runs had eight cores of a busy virtual machine, `opt-level = 2`, 32 volumes and journals on tmpfs. They lasted 2 s, and alternated.

## The count

An append to `mail/00/mbox/0/0/119` makes seven `GETATTR`s, five `LOOKUP`s, and one each of `OPEN`, `WRITE`, `FSYNC`, `FLUSH` and `RELEASE`. Its caller waits for all but the last.
Only the `WRITE` waits for a commit. The p99 on tmpfs is as long as the published one on disk.

Alone, a request took about 45 µs from one sleep of its caller to the next. So the floor of this path is about 0.7 ms and a commit. The daemon works for about 20 µs on each, which is over half a core at 28,000 requests a second.
In a trace, the reply took 10 to 18 µs, mostly to wake the caller, and reading and decoding took 3 to 6. At that load, random arrivals often put several appends under way at once, and each then waits behind the others at every step.

Twelve of the 16 are the kernel's walk. Only [cached attributes](fuse.md#caching-the-fixed-directories) or dropping `default_permissions` would remove them, and both give wrong answers.

## The trials

They are in f07f4471.

| p50 / p99 in ms | first run | second run | cores |
| --- | --- | --- | --- |
| as it is | 1.1 / 5.0 | 1.5 / 5.7 | 2.1 |
| without the two messages to the invalidator for each open, and without reading root's `uid_map` (unsafe) | 1.1 / 4.4 | 1.4 / 5.8 | 2.0 |
| one engine thread | 2.0 / 6.4 | 1.3 / 6.8 | 1.1 |
| both of those | 2.0 / 5.5 | 1.1 / 3.9 | 1.0 |
| one engine thread, and completion threads write every reply | 1.5 / 6.8 | 1.7 / 7.1 | 1.9 |

- One thread saves a core, and cost a fifth or more at p99 in both pairs. We kept the tail.
- We expected the completion threads to win. They may have lacked cores here. On a large machine they do not get this load either, since each shard counts its own stream of replies. That remains to be tried there.
- Comparing the link `ns/user` in place of reading `uid_map` takes 3 µs instead of 6, in a loop. That is too little for a second code path.

FUSE over io_uring serves a request on its caller's processor, which should remove most of the wake-ups' cost. It needs a parameter of the kernel's module, and was not tried.
