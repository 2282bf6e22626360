# RT6. After a cancelled rebuild, `disk drain` and `disk replace` did not end

Found by the independent test of the operator's tools at a3776512.

## How it showed

A rebuild onto a slow disk was cancelled. A drain of that disk then waited for packs that no copy used.

## Cause

The packs of an abandoned import are held for two hours, in case it is resumed. They count as contents, but a drain moves only packs with live bytes.

## Fix

On a disk that is being drained or replaced, such a hold ends after five idle seconds.

## Test

Cases RT6a and RT6b.
