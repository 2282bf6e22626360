# OT5, KN2, OT2. Each command had its own idea of a safe volume

An independent check forgot a rebooting node without a drain, since thin copies had its seats (OT5). `status` said to bring back an owner that was up (OT2). A review found that `ok-to-stop` counted a thin copy that was bare or damaged (KN2).

## Cause

`forget` read only the map, and `ok-to-stop` asked only the primary. Neither knows enough.

## Fix

`admin/src/redundancy.rs` gives the one answer to `drain`, `forget`, `ok-to-stop` and so `roll`, `give-up --rack` and `status --cluster`. Each node now reports its own copies. A copy is sound only if both its node and its primary say so. An owner is known from any copy that answers. If none does, it is unknown, and `forget` needs `--abandon-copies`.

## Cost

`ok-to-stop` now also waits for the repair of a damaged copy, full or thin. A node of release 0.6 reports no copies, so only its primary's word counts. The planner still does not hear that a thin copy is bare, and does not replace it for that.

## Test

Cases OT5 and OT2, and the tests in `redundancy.rs`. KN2 has not been run on real nodes.
