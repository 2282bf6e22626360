# M5. `sendfile` on the bare mount gives old bytes, zeros, torn writes or a false end of file

**Partly fixed.** The false end of file remains.

## How it showed

After a whole node had been paused or killed, `sendfile` gave old bytes. It gave end of file at the old size, as did `io_submit` and `copy_file_range`. With no fault, 11 of 548,000 calls
had zeros, and 1,498 of 47,000 were torn. Linux 7.3 does the same as 6.18.

## Cause

The kernel answers these calls from its cached pages and size, without a request. Neither can expire, and the kernel reads the page and the size at different moments.

## Fix

The daemon inspects the caller of a file's first page read. `sendfile`, `splice`, `copy_file_range`, `readahead` and `fadvise` get `EINVAL`, so only a mapping brings a file into the cache. Once one has,
those calls are served until the file is closed. They would find some of its pages in any case, and programs fall back only on an error that comes before any data.

What remains:

- **A false end of file** after a pause, or once the supervisor and the invalidator have both been killed. A call at the cached size sends no request, so it cannot be refused.
- The old races, for a file that has been mapped on that machine, and for a caller that cannot be inspected: a 32-bit program, or one that the node may not trace.

## The gate, and what stands in its way

Each of these calls first waits for fanotify's `FAN_ACCESS_PERM`, if somebody listens. Such a gate could hold a call until the size is known to be right. Sizes would then need no poisoning
in a takeover, which would end what remains of [H2](bug-h2-append-fails-in-takeover.md) and the cost of [M6](bug-m6-lock-from-poisoned-end.md). We read the review's trial of it and the kernel's source, and did not build it.

1. **Any user could hang it.** The trial keeps `sendfile` usable by taking the caller's descriptor with `pidfd_getfd`, and setting `O_DIRECT`. Another thread of the caller can first put a file of a silent FUSE
   server under that number. Closing our copy then waits for ever. That step needs a child process that holds neither the device nor the group, with a limit for each user.
2. **`ETXTBSY`.** Since 6.14 the kernel decides at each open whether a file is watched, and does not deny writes to a watched program. The daemon would have to. It knows each file's handles
   (`OpenFile` in `tracker.rs`), but they must also survive its restart, in the recovery table.
3. **The mark must precede the first open**, for the same reason, and setting it asks the mount for the top directory's attributes. The supervisor should set it just after `FUSE_INIT`, answer that one request
   itself, and keep the group. It must check that the path is still its own mount.
4. **Every `read` pays** an event, an `OPEN` and a `RELEASE`: 174 µs for 65 in the review. `Outage` must answer those opens too, or calls get `EPERM` for `EIO`.
5. **A closed group allows everything**, so a killed node stays wrong unless systemd holds the descriptor. A node without `CAP_SYS_ADMIN` needs today's refusal and poisoning, so both ways stay.
6. The trial's one hang, in a `sendfile` of fsx, is still not explained.

We would build it in the order 3, 2, 4, without step 1 at first: deny `copy_file_range`, hold the other calls while `Tracker::may_be_poisoned`, and keep today's refusal. That alone ends the false end of file and poisoning at
a deadline. Step 1 is needed only to make `sendfile` usable again.

## What no file system can mend

We checked the review's arguments against the kernel's source. An append's offset and `FIONREAD` are taken from the cached size with no hook, and a page that is mapped is read with no system call. They are shown by the case
M12, `known_bug_fionread_gives_the_poisoned_size` and `known_bug_a_private_mapping_is_stale_while_the_whole_node_is_paused`. Without poisoning, `FIONREAD` would be stale only in an outage.

## Test

`only_a_mapping_brings_a_file_into_the_page_cache` in `promises`. The review's cases of zeros and of torn writes pass. Those of a paused machine and of a killed node no longer get old bytes, and still fail for the false end of file.

## Cost

`sendfile`, `splice` and `copy_file_range` from a file on the bare mount give `EINVAL`. `cp`, `cat`, Python's `shutil` and Rust's `fs::copy` fall back to `read`, and Dovecot and Postfix work. A program that does not fall back
needs the library, or `O_DIRECT`.

## Attack

A second engineer could not fill the cache with `fadvise`, `readahead` or `finit_module`, and found that `tar`, `install`, `dd`, a core dump and a loop device work. On a file that had been mapped, `sendfile` beside `ftruncate` and `pwrite`
gave zeros in 62 of 299,545 calls, and in 68,813 of 982,072. That remainder is a race, and has no expected-failure test, because none would fail reliably on every machine.
