# A late reply to `chmod` or `link` took the kernel's size back

Found by a review of the mount and the library.

## How it showed

A review found this on the bare mount, with no fault. A process with little processor time called `chmod` or `link` on a file while another machine appended to it and fsynced. On the first machine,
`copy_file_range` then gave a false end of file, mappings showed zeros, and `RWF_APPEND` overwrote the fsynced record in 5 of 40 rounds.

## Cause

The kernel takes the size from the reply to `SETATTR` or `LINK` whatever it has heard since, and does so only when the caller next runs. That could be after an invalidation had raised the size. Only truncations were guarded.

## Fix

The daemon follows each such reply (`fuse/src/page_cache/late_replies.rs`).

- A size that is reported before the reply goes into the reply.
- A later invalidation waits until the caller has taken the reply. Its next request shows that, and so does its state or its processor time in `/proc`.
- If that takes over 500 ms, or a truncation crosses the reply, the size is corrected once the caller has run. Every write at an offset to that open file is then inspected, so no append lands at an old size.

We turned down a barrier on the inode's lock, which these calls hold. A write can hold that lock while it waits for another machine's invalidation, so two machines could wait for each other.

**What remains.** In the last case the kernel has the old size for a moment after the caller has run, which a mapping, `FIONREAD` or `copy_file_range` can show. A caller outside the daemon's pid namespace is taken to run
as soon as it has its reply. We found these by reading. Only the first has a test, `known_bug_a_chmod_whose_caller_is_starved…`.

## Test

`the_reply_to_a_chmod_has_any_size_that_was_reported_before_it` and `an_invalidation_waits_until_the_reply_to_a_chmod_has_been_taken` in `page_cache/tracker.rs`, and the case M5r. The review's scripts for `chmod`, `link` and `RWF_APPEND` now pass.

## Cost

Another machine's write or `fsync` waits for up to 500 ms for a process here that is changing the same file's attributes and gets no processor.

## Attack

A second review reran the scripts, which passed. A fuzzer then grew and truncated files from other machines, beside slow callers of ten kinds, and made 2,130 checks by `FIONREAD`, `SEEK_END`, `copy_file_range`, mappings and `RWF_APPEND`.
No data was lost. A slow `open` with `O_CREAT` was also overtaken by another machine's append 90 times, and its caller never saw an old size afterwards. Other processes were not watched during that `open`. The review found two smaller faults, which need no failure of a node.

- **The fix added a needless error.** After a truncation elsewhere had crossed such a reply, `copy_file_range` gave `EPERM`. Beside a loop of `fchmod` that happened in about 70 of 100 rounds, and before the fix in none.
- **`fallocate` has a like gap, which is older.** While a process repeated it, `FIONREAD` gave the size from before another machine's fsynced truncation, in 100 of 100 rounds. The size was right again once those calls had ended.

**Repair of the first.** The gate now doubts the size only if a crossed reply gave a smaller one than had been reported, since a greater one cannot cut a copy short. The test is `a_crossed_reply_puts_the_size_in_doubt_only_if…`.
The gap beside `fallocate` is open, and no fix was tried.

Another review also tried to overwrite a record with `RWF_APPEND` after a slow `O_CREAT` of a new file, and could not. We wrote a change that follows those replies too, and left it out, since no case failed without it.

A third review attacked that repair on real nodes. The script for `EPERM` had none in 100 rounds, and that for `RWF_APPEND` lost none of 40 records. Another machine then truncated and grew files at random, beside loops of `fchmod` and `futimens`.
All 448 calls with `RWF_APPEND` added their byte at the end. Of 472 calls of `copy_file_range`, 462 gave the right length and none a wrong one. The other 10 still gave `EPERM`, with no fault. By reading, that is the refusal which the repair keeps for a file that has grown.
`known_bug_a_copy_beside_a_chmod…` shows it. The kernel has cut the copy short before the gate sees the call, so without the refusal it could give a false end of file.
The gate is not told the length that is left, and cannot have the kernel repeat a call, so it can only choose between that risk and an error (M5-copy).

## Beside `fallocate`

**This is open for `FIONREAD`.** A lock from `SEEK_END` [is now refused](fallocate-keeps-old-attributes.md). The kernel accepts no smaller size from the moment that an `fallocate` takes the inode's lock until it has its reply. The daemon hears of the call only after that moment, so it cannot make a pause between two calls.
It acknowledges the truncation, and has the size corrected by the first lookup that falls into such a pause. No write is misplaced meanwhile, since the primary checks every offset after another machine's change.

| idea | why it was not built |
| --- | --- |
| Delay the acknowledgement until the kernel has the size. | The `fallocate` can itself be waiting for that acknowledgement, which was [F5](f5-fallocate-stalls-takeover.md). Beside a loop of such calls, the other machine's `fsync` would wait without limit. |
| Have the invalidator change an attribute, so that the kernel takes the size under the inode's lock. | That is the barrier which we turned down above, because two machines could wait for each other. |

`known_bug_a_truncation_beside_an_fallocate…` shows the early acknowledgement.

### Attempts to refuse `fallocate`

We built two refusals, and ran each on three real nodes. Two processes repeated `fallocate` on one node while another node truncated the file and called `fsync`. With neither, `FIONREAD` was stale in 99 of 100 rounds.

| attempt | how it failed |
| --- | --- |
| The daemon gives `EOPNOTSUPP` at once. | `FIONREAD` was still stale in 2 of 20 rounds. The kernel stops keeping attributes before it sends the request, whatever the reply. |
| The daemon gives `ENOSYS`, after which the kernel refuses every `fallocate` by itself. | `FIONREAD` was right in all 100 rounds. But glibc's `posix_fallocate` then writes a zero to each block in which it has just read one. That destroyed bytes which the other machine had written and fsynced, in 20 of 20 rounds, against none without the refusal. |

## Why the gap after 500 ms cannot be closed

A reply that has been written cannot be taken back, it must have a size, and the kernel takes that size whenever the caller next runs. `FIONREAD` and mappings then use it without a request.
So the only way to keep a later append from being undone is not to acknowledge it until the caller has run. Any user can keep a process of its own from running for as long as it likes, and other machines' calls would wait or fail for that long.
Refusing the call does not help, since the daemon cannot know beforehand which caller will be starved, and would have to refuse every `chmod`, `chown`, `utimes` and `link`.

## An attempt at M5-copy

A truncation that is reported before the reply crosses it, and a crossed reply delays no later invalidation. So the growth that follows overtakes the reply, and puts the size in doubt.
We built a change that tells those two things apart:

- Such a truncation raises the size in the reply to its own, and leaves the reply to be corrected afterwards, as now.
- Later invalidations still wait for the caller. Only a reply that they have in fact overtaken puts the size in doubt.

On three real nodes and a crowded machine, another node shrank and grew a file beside loops of `fchmod` and `futimens`. Of 360 calls of `copy_file_range`, 64 gave `EPERM` without the change, and 4 with it.
None had a wrong length, and all 120 calls with `RWF_APPEND` landed at the end. We did not trace the 4. By reading, a caller that is starved for 500 ms still causes the error, and [that gap cannot be closed](#why-the-gap-after-500-ms-cannot-be-closed).

So it makes the error rarer, and does not end it. It also narrows a guard against a false end of file, and came too late for an independent attack, so we left it out.
