# H3. One read through the library waits 6.9 s for unreachable nodes

Found by the review of 3d6dfa5, in its part on the project's history.

## How it showed

A read of over 1 MiB met a takeover, and then a second fault. It took 6.9 s, which breaks promise 5. The same read through the mount took 4.6 s.

## Cause

The library cuts a long read or write into pieces of 1 MiB. The engine took each piece for a whole system call, and gave it a fresh deadline.

## Fix

When a full piece has waited through an outage, the next read or write on the same open file gets only what is left of the 5 s, as through the mount (`engine/src/stalls.rs`).
For a write that holds only if the primary was silent, because a long wait may also be for slow disks, and shortening the next deadline then ended sessions.

The library gathers the buffers of a long `writev` into full pieces. It used to cut at the end of each buffer, and the waits of those short pieces added up.

The waits for two unreachable lease holders in turn also added up, because the node could not tell them from waits for slow disks. The primary now marks its replies for 250 ms after a holder's session has expired,
with the flag that says that a request was resent. The node then counts that wait as it does a silent primary.

## Test

`the_pieces_of_a_large_read_through_the_library_have_five_seconds_together`, among the engine's directed tests. The review's case passes.
`the_pieces_of_a_long_writev_are_full_whatever_its_buffers` is among the library's. `the_pieces_of_a_write_that_meet_two_unreachable_holders…` is a directed test.

## Cost

A separate call that follows such a piece within 750 ms is taken for the next piece, and can fail if a second outage begins just then. A piece of a write that fails so ends its session, as any change that times out does. A long `writev` is copied once more.

## Attack

A second review read the fix, and found nothing. Twelve calls of `writev` with buffers of random lengths, from none to 1 MiB, gave the right file. No fault was injected. A review only read the fix for two holders, and found nothing. The review's case passed again.
