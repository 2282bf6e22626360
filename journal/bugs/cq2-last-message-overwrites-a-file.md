# CQ2. The library's last message overwrote a synced file

## How it showed

An independent check ran a job without a standard error, so that its data file got descriptor 2. The library rightly killed it over a lost write, and wrote its reason into that file.

## Cause

The library wrote to descriptor 2, whatever that was.

## Fix

It notes the file that the process has inherited there, or has put there with `dup2`, `dup3` or `freopen`, and writes only to that file.
That costs one `statx` at each program's start. We also polled for room in a full pipe, and took that out: cases DF2a and DF2b allow a dying debtor no such call.

## Test

Case CQ2.

## Attack

An independent check read the change, ran programs with a closed standard error and a failed `freopen` of it, and found nothing.
