# PC1. One bad table made a standby destroy its good copy

Found by an independent check.

## How it showed

A new backup lacked one table of its index. The standby then lost 6,144 of the 12,000 messages that both backups had.

## Cause

Damage that the difference met led to a comparison. That removed names as it went, and failed at the same table before it had fetched a file.
Its next attempt emptied the marker, where those names had waited.

## Fix

A comparison now keeps the rule that the difference had: nothing goes before its replacement has come.

- It first reads every row of the new index. Damage there refuses the backup, and the volume stays `whole`.
- It walks the volume twice. The first walk only adds files, and the second only removes names. A bad pack then leaves the volume `incomplete`, but with every old name.
- The marker is emptied only when the step is over. Each attempt has its own directory there.

Reading every pack first would keep the volume `whole` in the second case too. It was rejected, since the end of a drill would then download the whole backup, and a repository can still die in between.

## Test

`follow_without_an_object` takes away each object of a new backup in turn, for both kinds of step.

## Cost

A comparison reads the index once more, and lists every directory twice. The first backup of an empty volume is still one walk.
