# S1 and S6. A snapshot fills the disk, and can keep it full for good

Found by the review of 3d6dfa5, in its part on storage.

## How it showed

A node died during its catch-up, while mail was overwritten. Both other nodes then filled their disks, which were 27% used, and never recovered (S1).
While `fsck` read one volume slowly, overwriting 4 MiB in another gave `ENOSPC` within seconds (S6).

## Cause

A snapshot kept every segment that was emptied while it lived, even one that was written after it. The cleaner then hurried, and used the last room to empty segments that could
not be deleted. Digestion waited for room, and the job that would have ended the export was queued behind it.

## Fix

- A snapshot keeps only the segments that existed when it was taken (`segments.rs`).
- The cleaner empties such segments only while what it has copied out of undeleted ones is under a quarter of the free space. It cannot skip them altogether, as the review's trial did,
  because some snapshot may always be open.
- Once the disk is half way from low to full, an export or a scrub that keeps an empty segment is ended. The export's thread does that by itself, so it needs nothing from digestion.
  The importer starts again, from the other copy if it can, and `fsck` tries again. A backup already gave way.
- A segment that cannot be deleted is tried again. It used to stay until a restart.

## Test

In the `rocks` crate's `full.rs`: `a_snapshot_does_not_keep_what_was_written_after_it` and `an_export_whose_snapshot_fills_the_disk_is_ended`.
`segments_are_cleaned_while_one_snapshot_follows_another` guards against the trial's fault. The review's cases S1 and S6 failed before the fix and pass, and so does its guard S1g. The retried deletion has no test.

## Cost

A copy cannot finish catching up from a source that is nearly full, for as long as whole segments there are emptied during each attempt.

## Attack

A second review replaced 7,800 files on disks of 250 MB, under 82 backups and 77 runs of `fsck`. None failed, and no read missed a segment. Reading found no order of events in which a segment goes while a view or a snapshot can reach it.
Each of the first two tests fails when its part of the fix is taken out.
