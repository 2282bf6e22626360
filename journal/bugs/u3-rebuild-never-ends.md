# U3. A lost copy was never rebuilt while its volume was written at over 32 MB/s

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

A volume of 400 MB was written at 45 MB/s. After 100 s its new copy had received 2,675 MB, and was still catching up.

## Cause

Every round of a new copy's import was held to 32 MB/s. A round then outlasted the primary's history, so another was needed.

## Fix

Only the first round is limited. The later ones carry what was written meanwhile. A new copy whose disk is slower than the writers still cannot catch up.

## Test

`a_new_copy_catches_up_with_writers_that_are_faster_than_its_first_import` failed before the fix. The review's case on real nodes passes.

## Cost

The later rounds can take more of both nodes' time from mail.

## Attack

A second review wrote at 70 MB/s, and killed and restarted the new copy's node in the middle. The copy was whole 16 s later.
