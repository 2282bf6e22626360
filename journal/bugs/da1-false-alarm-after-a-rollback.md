# DA1. A rollback and a second upgrade cost a sound node its marks

Found by an independent check of [the age checks](../age-checks.md), before their release.

## How it showed

A node was reloaded from release 0.6 into this one, could not reach etcd, and was reloaded back. At its next upgrade it said that its journal had gone back, and its copies had to catch up.

## Cause

The daemon without etcd left a note of its unchecked start. Release 0.6 ignores the note after a reload, and raised the watermark beyond that start. The note still named the journal, so the next upgrade believed it.

## Fix

Before version 6 a start holds only for the run that follows the one that noted it, as in release 0.6. After any other run the watermark must name the journal, and is compared with its end.

## Test

Case DA1, and `a_start_is_void_after_a_run_that_may_have_been_release_0_6`.

## Cost

Before `finalize`, a crash amid the journal's opening forgets an unchecked start, as it does in release 0.6. That matters only if the journal has meanwhile grown past its watermark, without etcd.
