# VC3. A journal that `log_dir` had left behind vouched for a copy

Found by the independent test of the core at 270774ff.

## How it showed

Nodes were given a `log_dir`, one at a time. After a power cut the setting was taken out again. The volume was healthy at once, and lacked 200 of 200 synced messages.

## Cause

The old journal in `data_dir` still had its marks, and nothing tied it to the shared area. So the node rolled its own disk back.

## Fix

A file in `data_dir` records the journal's last run and the `log_dir` of that time. If the setting has changed and the journal is not that run's, its copies lose their marks, as after damage. They keep their records for `accept-loss`.
A journal that was moved along is that run's, and keeps them. A start with the same setting checks nothing, so a lost or old record cannot stop a volume.

## A start that failed lost the marks (XC4)

The independent test of this fix moved three journals along, and raised `journal_mb` beyond the new disks' room. With the size put back, every volume waited for `accept-loss`.
The failed opening had begun a new run, which was never recorded. A second file now notes, before the opening, that the journal at the new place is the node's own, and after a lack of room it notes the new run.
We first overwrote the record itself, but then a journal that was *copied* could not be used at its old place after the failure. A start that drops marks now warns. Case XC4 and `failed_starts_disown_no_journal…` show it.

## So did a start that crashed (XC4r)

Only an opening that *returned* with a lack of room noted its new run. One that crashed after it had written the anchors left a run that nothing knew, and a move then cost the marks.
No order of the two writes helps while the journal draws the run's number itself. So the daemon now draws it, and writes it down before the opening. That replaces the second file, and needs no special case for a lack of room.
The file keeps the journal's present number too, since the opening may crash before it has begun its run. A list of all numbers would have grown in a crash loop.

## Cost

If the setting is changed and changed back on two nodes at once, their volumes need `accept-loss`, although it may lose nothing.
A `data_dir` that is changed and changed back is an old disk, and on two nodes that is U5. A change under release 0.4 is noticed only once this release has run with the new setting.
Each start flushes two more small files.

## Test

Case VC3, and `a_journal_that_has_been_moved_keeps_its_marks…`.
