# A burst of closes made `copy_file_range` give `EPERM` on the bare mount

Found by `make test`, in which `mount::fsx_passes_on_the_primary` failed once.

## How it showed

With no fault, fsx got `EPERM` from `copy_file_range` after a minute. Other tests were using the same mount.
To repeat it, we ran four copies of fsx that mostly copied, beside three processes that each opened 900 files and closed them again. All four failed in the same instant, within 20 s.

## Cause

The daemon tells the invalidator of each file that has been closed, in a round every 200 ms, and then extends the deadline of the kernel's cache. A few hundred commands fill the socket between the two.
If the extension was the first command that did not fit, the daemon assumed that the old deadline would pass, although it was over two seconds away. So it treated every open file of the volume as out of date.
The gate then refused `copy_file_range` for 5 s, as it does after an outage. Without the gate, the same mistake only delayed some calls.

## Fix

While the extension waits for room, the daemon goes on using the old deadline. The next round extends it again, and treats the files as out of date only if the old deadline has passed by then.
The daemon now also logs each such expiry, since nothing in the failed test's log pointed to it.

## Test

`a_deadline_that_waits_for_room_in_the_socket_puts_no_size_in_doubt` in `page_cache/tracker.rs` fails without the fix. The test after it guards the case in which the deadline does pass.
The load above then ran for two minutes with no error and no expiry. Before the fix, it had eight expiries in 70 s.

## Cost

None.

## Attack

A review read the change, and ran three processes that each kept opening and closing 900 files beside up to four that copied. None of 34,000 calls of `copy_file_range` failed, and no expiry was logged.
The old build passed these runs of 8 s too, so they show only that the fix did no harm there.
