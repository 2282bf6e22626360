# PB2. A time could select other mail than was meant, without an error

Found by an independent test.

## How it showed

| the operator gave | the command took it for |
| --- | --- |
| A local time in the hour that repeats in autumn | The second of the two. So `restore` gave the backup from after the removal, and `undelete` found nothing. |
| `--at 202701100118`, or a mistyped year | A time far ahead, and so the newest backup |
| `--since "27-01-10 01:18"`, or `--since=-5` | A time before 1970, and so the whole trash |
| The id of a backup that had been pruned, or a mistyped one | Only its time, and so another backup |
| A local time with `--remote` | A time in the server's zone |
| `--keep-deleted 500ms` | 0, which empties the trash |

The first two were reported. We found the others by reading every option that takes a time. Every time that a command prints is in UTC.

## Cause

The parser took whatever one of its formats could read. For a repeated hour it asked chrono for the earliest moment, but chrono orders the two by their offsets, and so gave the later.

## Fix

Text must name exactly one moment that could have been meant. A repeated time is refused, with both spellings to choose from. Taking the first would be right for `undelete`, but a restore would then lose an hour's mail as silently.
A day alone begins at its first moment, even where midnight comes twice or never.

A future time is checked against the repository, and not by the parser: a clock that was ahead may have dated a backup, and its printed time must still work.
A mistyped year in the past cannot be noticed, unless no backup is that old. The restore prints the dates that it uses.

## Test

`a_local_time_that_comes_twice_or_never_is_refused`, `text_that_is_unlikely_to_mean_what_it_says_is_refused`, `a_local_time_is_sent_as_the_moment_that_it_is_here` and `a_mistyped_time_does_not_restore_the_newest_backup`.
An independent test of the fix tried 16 more times, and found no fault.
