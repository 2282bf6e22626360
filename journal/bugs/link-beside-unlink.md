# `link` gave `ENOENT` beside the removal of another link

Found by a review of the mount and the library.

## How it showed

Processes on one bare mount each linked one message into a directory of their own, and removed that link again. With no fault, 196 of 8,653 calls of `link` gave `ENOENT`, although nobody touched the message's name.

## Cause

After an `unlink`, or a `rename` over a name, the kernel lowers its own count of the file's links. Another thread's lookup or `stat` could be given the new count first, and the kernel then took that from 1 to 0.
It refuses to link a file with no links, and makes no request.

## Fix

A reply that shows such a removal waits until the remover has taken its own (`fuse/src/link_counts.rs`). We did not report a higher count instead, because programs that lock by `link` rely on the count that `stat` gives.

**What remains.** The wait ends after 500 ms, if the remover gets no processor. A removal is not followed if its own lookup found only one link, or was answered by an earlier daemon.
Callers outside the daemon's pid namespace are taken to run as soon as they have their reply. We found these by reading.
`known_bug_a_link_beside_the_removal…` shows the case of one link on a real mount. There the kernel lowers its count from 1 to 0 by itself, and the reply to an `unlink` has no count that could correct it.

## Test

`a_link_beside_the_removal_of_another_link_finds_its_file` in `fuse/tests/mount/calls.rs`.

## Cost

A lookup or `stat` of a file with several links can wait for a few milliseconds just after one of them was removed on the same machine.

## Attack

A review linked one file, and removed or renamed over those links, from nine processes on three nodes, and none of about 18,000 rounds gave `ENOENT`, against 569 errors before the fix. The first review's script had none in 32,713 calls.
Beside a remover that went to sleep after each `unlink`, none of 230,000 calls of `stat` took over 7 ms. The remainders were not tried.

## Every removal is followed (M13)

The review of the causes at 1156deb3 proposed to follow every removal, and to hold every reply about its file, so that the held lookup would correct the count. That is enough if the kernel has dropped the inode meanwhile.
If the file is open, the kernel discards the held reply, which is older than the `unlink`. So a held lookup by `link` now gets `ESTALE` if the removal
took the count to 0, and the kernel repeats it. Such a lookup also waits beyond 500 ms, since `link` needs the remover's lock anyway.

`a_link_beside_the_removal_of_what_seemed_the_last_link_finds_its_file` fails without the fix. A lookup or `stat` of a file now waits for an `unlink` of it that is under way on the same mount.

One order remains: the `link` has its lookup's reply before the `unlink` sends its request, although the new name is younger than the lookup of that `unlink`. The `link` may then be waiting for the inode's lock, and makes no request before it fails.
Only refusing the `unlink` helps.

## The `unlink` is repeated

That order needs the kernel to have discarded the count that the `link` was given, which it does if it has taken another reply since the request. The daemon has seen both replies.
So an `unlink` whose lookup found one link now gets `ESTALE` if a later lookup has found more. The kernel repeats the call by itself, with a new lookup, and the daemon never refuses a thread twice in a row.
`a_link_whose_lookup_spans_that_of_such_a_removal…` fails without this. It costs one more lookup in such a race.

A `rename` over the file is not refused, since its one repetition [may be needed](bm6-rename-between-links.md) for other races. And a third caller that takes an old reply late can make the kernel discard the remover's count too, which the daemon cannot see.
`known_bug_a_link_whose_lookup_precedes…` shows a kernel that has kept the count of one.

## `ESTALE` beside two removals (XL3)

The independent test of that fix had processes link and unlink a name on one bare mount, while another machine kept making it. 12 of 24,500 calls of `link` gave `ESTALE`, and about as many before the fix.
The kernel repeats a lookup only once, and the repetition can meet a second removal. **This is open.** To deliver that reply would let the kernel answer `ENOENT` for a name that may exist, which a program would believe. So we kept the error that says to retry, and built no fix.
`known_bug_a_link_beside_two_such_removals…` shows it.
