# A paused primary's late reply made calls fail during its takeover

Found by the simulator, in seed 3400003440 with `--spaced`.

## How it showed

A primary was paused for 2 s, and woke just as a replica took over. A call on a sound node got `EIO` after 10 ms.

## Cause

A route takes a primary whose lease has run down to have been unreachable for that long, and counted that back from when the renewal was sent. The paused primary answered a renewal that was 1.8 s old, so the pause was counted twice.
Its later replies would have corrected that, but the route had turned to the new primary by then.

## Fix

The route counts back no further than just before the last renewal whose reply had a whole term (`note_reply` in `engine/src/route/liveness.rs`).

## Test

`a_paused_primarys_late_reply_does_not_count_its_pause_twice`, in that file. The seed now passes.

## Cost

None.

## Attack

A review paused a primary 14 times for 1.2 to 2.8 s, under locks, appends and reads on three other nodes. No call failed or took over 3.0 s, and none of 14,323 confirmed changes was lost. The simulator's exact race was not shown to have occurred.
