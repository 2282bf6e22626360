# The mount

> - **Problem.** The engine belongs to one thread, and a restarted daemon must take over the
>   existing mount.
> - **Options.** Use the fuser crate, or speak the FUSE protocol directly.
> - **Decision.** The daemon speaks the protocol itself, which takes 32 opcodes. Handing each
>   request over from fuser's threads would cost 42 to 75 µs, against 17 µs for a network round
>   trip. fuser was not measured.

Figures are from Linux 7.3 on a 32-core virtual machine. Each behaviour was seen on a real mount,
unless it says otherwise; most are now tests in `crates/fuse/tests`.

## Speaking the protocol ourselves

The first choice was fuser. It was dropped without being measured, for its shape:

- It reads `/dev/fuse` on threads of its own. The engine belongs to one thread, so every call would
  be handed over, and waking a sleeping thread costs 42 to 75 µs where the whole network round trip
  costs 17.
- It begins with the `INIT` handshake, which the kernel makes once per mount. A new daemon could not
  take over the mount of a dead one.

What we need of the protocol is 32 opcodes and 23 fixed layouts. They are declared with zerocopy in
`abi.rs`, and the core polls the device like a socket.

## Round trips

| system call | requests that it waits for |
| --- | --- |
| `write` of up to 1 MiB less a page; `fsync` | 1 each |
| `open` | 2 for each component of the path, and 2; more if `O_TRUNC` meets an existing file |
| `close` | 1; the release follows in the background |

Half of an `open` is `GETATTR`: with `default_permissions` and no attribute timeout, the kernel
fetches each directory again before it searches it. Checking modes in the daemon would save those,
but a request carries neither the caller's other groups nor its capabilities, and reading them from
`/proc/PID/status` took 7.4 µs a time. That was not built: the library is the way to fast opens.

Two more savings were turned down. Without `FLUSH`, a `close` would not drop `fcntl` locks. Without
`OPENDIR`, a directory could not be held open past its removal, and the kernel would cache listings.

## What the kernel serializes

Four threads made a call each while the daemon answered none. How many requests arrived:

| overwrites of a file | lookups in a directory | appends to a file | fsyncs of a file | creates in a directory | renames between unrelated directories (of 2) |
| --- | --- | --- | --- | --- | --- |
| 4 | 4 | 1 | 1 | 1 | 1 |

So through one mount, the appenders of a hot file cannot share a commit by waiting together; they
share it because records are shipped before anyone asks. And a rename on a dead volume stalls the
renames of all others, which is why a deadline runs from when the peer fell silent (R11).

## Where direct I/O is not direct

We expected direct I/O and zero timeouts to leave the kernel nothing to be wrong about. With two
mounts of the same files, it held for reads past the old end, `SEEK_END`, appends, lookups, listings,
links, `exec`, new private mappings, and directories that had swapped places. It did not for:

- `sendfile`, which reads the page cache: it gave `old` after the other mount had written `new`.
  `copy_file_range` stopped at the size last seen (10,001 of 20,000 bytes). No request is made, so
  the daemon cannot refuse. Invalidating when a lease is recalled would narrow this but not close
  it, as a frozen daemon invalidates nothing. `open` drops the cache, and we ask the kernel to drop
  it too whenever a `stat` shows a change.
- The offset after an append. The data lands at the true end, but the kernel adds the length to the
  end that it last saw (8,193 instead of 10,001), and a reply has no field to correct it.

- A `rename` between directories, of a directory that the other mount had moved: `ESTALE`. We had
  not thought of this one; the comparison with a local file system found it after 4,749 calls. Our
  reading is that the kernel needs its rename lock to move its old name for the directory, and the
  `rename` already holds it. A new node id for each place would avoid that, but would cut off every
  process that works inside a directory when it is renamed.
- `RWF_APPEND`, which reaches us as a plain write at the size last seen: it turned `onetwo` into
  `oneXwo`. And a read by `io_submit` at that size, which gives end of file unasked.

All but the `ESTALE` were later mended, short of some races: see [watches.md](watches.md).

## The outside suites

pjdfstest passes 382 on the mount and fails none, where ext4 passes 383. `link_count_max` is skipped
because `pathconf` gives 127, glibc's guess for a file system that it does not know; a daemon has no
say in that. A test of our own makes the 65,000 links instead.

The scenarios were first run on ext4, to test the tests. Five failed there, as they should: three
need one process to be a different lock owner on each mount, one needs fair locks, and one needs
shared mappings to be refused.

## A create that loses a race

`O_CREAT` without `O_EXCL` must open the file if another machine has just made it. `ESTALE` makes
the kernel start again, but only once, and a lock file can come and go twice. Opening it ourselves
always works, but the kernel then checks no permission, since it believes the file new. So we open it
ourselves when the caller owns it and the owner's bits allow it, and gave `ESTALE` otherwise.
[The primary now judges](bugs/create-of-anothers-file.md) most other cases.

## Calls in flight when the daemon dies

Linux 6.9 can send them again. For older kernels the plan was a table of request ids in memory
shared with the supervisor, which leaves a gap between reading a request and noting it. Instead each
daemon reads through its own clone of the device: when that closes, the kernel itself fails what was
read through it. This path is tested by forcing it; no older kernel was at hand.

## Who is calling

A request names a thread, by a number that is reused. We hold a pidfd for each process and check it
on every call: 0.25 µs for a main thread and 0.40 µs for another, against 7.4 µs for `/proc`.

The start time in `/proc/PID/stat` was to tell apart the holders of a pid. We feared a deadlock
there: `execve` closes files, which waits for us, under a lock that reading the file needs. On this
kernel the read did not block. FUSE daemons have hung on `/proc` during `execve` on others (libfuse
issue 206), so we use the pidfd's inode number, which needs no `/proc` at all.

## Caching the fixed directories

Opening `mail/07/box`, appending, syncing and closing waited for 11 requests. Four concerned directories that the map fixes.

| the kernel caches | requests | verdict |
| --- | --- | --- |
| nothing | 11.0 | |
| the names above the volume, for 20 ms | about 10, by counting | Kept at first (e7e44a03), and then removed. |
| the volume's own name too | 9.1 | Removed. Its owner can change, and [the new one's `chmod` then got `EPERM`](checks/provisional-opens-and-cached-names.md). |
| their attributes too (4b030446) | about 7, by counting | Removed. Its median was 10 to 17% lower again, but `inotify_add_watch` on such a directory then makes no request, so the watch would go unnoticed for 30 s. `lookups.rs` and `directories.rs` also rely on a request for attributes before each lookup. |

The machine was too busy to show what the names alone gain in time. Nothing revokes them, since `INVAL_ENTRY` waits for the parent's lock. Instead `volume remove` waits out the timeout,
and a removed volume's top directory gives `ESTALE`, upon which the kernel walks the path again. A caller that gets no processor just after its lookup starts the timeout late, and so can prolong a name above the volume.
That was a stale answer under the defaults, for a gain that we had never measured, so the kernel again caches no name.

## Why a node uses several cores

They poll. On eight cores, 1,667 appends a second through the mount took 2.09 cores, against 1.43 in release 0.3. The load spread the shards over two engine threads, and neither ever slept.
In a profile, `ppoll` had five times the samples of the replies to the kernel, which were the largest piece of real work. With more cores, further engine threads and a completion thread poll too.
[Spreading early](spreading-early.md) explains that trade.
