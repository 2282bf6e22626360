# S3 and S4. Reads gave `EIO` although their blocks could be repaired

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

One read of a mailbox of 1,500 small messages, damaged on the primary alone, failed after 3.65 s. With one byte in 65,536 damaged on two nodes, over half of the files could not be read (S3).
And once 1,024 blocks were lost on every copy, no other block was ever repaired (S4).

## Cause

A read reported only its first damaged extent, so it needed one repair, and one checkpoint, for each. The first replica was always asked first, even if it had the same damage.
Blocks that no copy had kept their places in a table of 1,024 for ever, and the shared area always read its records of damage from the first.

## Fix

- A read reports the whole range in which it met damage, and the replicas are asked in turn.
- A block that a call waits for is worked on at once. Those that scrubs find wait in a queue of 65,536.
- Unrepairable blocks leave the table when they fill it. The shared area has them recorded, and offers them again a thousand at a time.
- Damage that is noted during a round of requests restarts the round, so no block counts as unrepairable before every replica was asked for it.

## Test

Cases S3a, S3b and S4, which were expected failures. `a_read_reports_all_its_damaged_extents_at_once`, `recorded_blocks_take_turns…` and `a_thousand_blocks_that_are_lost_everywhere…`.

## Cost

Up to about 6 MB of memory for each damaged copy.

## Attack

A second review ran case S3b on four cores. Alone it passed four times, with a longest read of 1.0 to 1.6 s. With a build or a second cluster on the same cores it failed five times in six, with up to 28 `EIO`s and no wrong byte.
No failed read had waited for as long as a call may. The mount takes consecutive large reads of one file for one system call, and adds up their waits (`engine/src/stalls.rs`).
A patch also held only 1 MiB, in the order of keys, which is half of what that case's readers wait for at once.
S4 was only read.

## The second fix

The failures on busy cores had five causes.

- Each patch waited for a checkpoint before the next was asked for. That is about eight flushes, and on a busy disk it took longer than a read may wait.
  A patch is now flushed in the background. The copy counts as damaged until then, so no other copy is erased on the strength of a patch that a crash could undo.
- A patch held 256 blocks, and the first files in the order of keys always went first. It now holds the 1,024 that a copy works on at a time.
- Every parked read loaded all its data again at each tick of 10 ms, which took the processor from the repair. It is now tried when a repair ends, or after 250 ms.
- A primary kept its volume until 1,024 blocks were known to be damaged, which 64 readers never reached. It now hands over to a sound copy at 64.
- The waits of consecutive reads were added up. A request for less than 512 KiB now ends the sum, since it is the last of its system call, and each thread has a sum of its own.

The tests are `a_repair_waits_for_no_earlier_patch…`, `one_patch_repairs_all_the_blocks…`, `a_primary_with_a_hundred…` and `the_waits_of_separate_reads…`. The third cause has no test of its own.
With flushes of 150 ms, half of the case's files gave `EIO` before, and none did after the first three changes, in one run each.
With all five, the case passed five runs of five beside 8 or 10 busy loops on its four cores. Its longest read took 1.9 s.

**Cost.** A patch is up to 4 MiB. The kernel also cuts a `readv` into short requests if it has over 256 small buffers. With over 512, and two outages within the one call, it could now wait for more than 5 s.

**Attack.** A review damaged 5 to 150 blocks on two real copies, read them, and cut the primary's power just after the repair, seven times. In two of those, it still counted as damaged at the last look before the cut.
Every later read was right, and `fsck` passed, once only at the second try. Case S3b passed on a busy machine, with a longest read of 0.36 s. The sums of waits were not attacked.
