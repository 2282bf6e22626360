# TC3. Data that was cut out of a sparse file still counted against the quota

Found by the independent test of the core at 447e5fa2.

## How it showed

A sparse file had 20 MiB in 320 pieces. After a truncation or a punch had left only holes, it still counted 16 MiB, and mail that fitted got `EDQUOT`.

## Cause

Both calls subtracted the data that they could count in the removed range. A count ends after 64 pieces, and a truncation did not wait for the disk at all.

## Fix

If the count of what goes is inexact, both also count what is left, and take the better bound. Under a quota they wait for the disk. Damage leaves a range uncounted, and fails neither call.

## Test

`data_that_is_cut_or_punched_out_of_a_sparse_file_stops_counting`, which failed without the fix.

## Cost

Under a quota, such a call on a file with holes can wait for up to 192 reads of the index. A truncation to nothing reads none.

## A regression (UL4)

At first the limit of 64 reads began again at each undigested write, as it does for a seek. The independent test of that fix truncated a file of 300,000 pieces, and got `EIO` after 4.3 s.
The limit now covers a whole count. `a_truncation_waits_for_few_reads_however_many_writes_are_undigested` failed before that.

## A cut amid many pieces (TC3b)

With over 64 pieces on both sides of the cut, the count was still too high. A call is planned afresh after each read, so counting piece by piece without a limit takes quadratic time on the engine's thread.

One read now maps 16,384 pieces, with running totals, so a plan only searches it at the ends of undigested writes. The limit of 64 reads stays.
`a_cut_amid_tens_of_thousands_of_pieces_is_counted_exactly` is the test. Such a call can hold 25 MB of maps for each of its three counts.

## Over a million pieces (TC3b)

The count was still too high with over a million pieces, or four million extents, on both sides. The store keeps no totals, so an exact count must read every extent of the smaller side.
No limit on that fits the call's 5 s for every file, and a truncation must not fail. Totals in the index would cost every digested write, for a case that mail never meets.

So a cut whose count under a quota is inexact leaves `MetaKey::Recount`, from version 5. The primary then reads one map a millisecond, and lowers the count by a record that leaves the file's times.
A write behind the pass is added in full, so the result is never too low. A punch behind it has the pass repeated once it has ended: starting afresh would never end beside a steady puncher.
The key is in the stream because a takeover would otherwise forget the duty.

The expected failure is now `a_cut_amid_more_pieces_than_its_reads_can_map_is_counted_exactly_by_any_primary`. It allows the recount's time, which no fix could do without.
`the_quota_gets_its_room_back_from_cold_disks_and_after_a_handover` runs the engine.

The room comes back a little after the call. At most 4,096 files of a volume await a pass, and a file that reaches the trash first keeps its count there.

An independent test halved a file of 2.6 million pieces on real nodes, beside two writers, and killed the primary. The count was exact a second after the takeover. It ran no backup meanwhile.
