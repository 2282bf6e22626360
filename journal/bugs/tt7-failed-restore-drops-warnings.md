# TT7. A restore that failed at its end dropped its warnings

Found by the independent test of the operator's tools at 447e5fa2.

## How it showed

With `--keep-going`, the command said that the rest had been restored, and not that moved mail might be missing. A lead of the same test was real too: a missing parent of mode 711 was made with 755.

## Cause

The error took the place of the report. And a parent counted as private only if others could not enter it.

## Fix

Such an error carries the report, and names all its reasons. A parent that others could not list also gets its owner and mode back.

## Cost

None.

## Test

Cases TT7a and TT7b, and `a_restore_does_not_let_others_list…` in `backup`.
