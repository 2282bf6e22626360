# `volume remove` destroys another volume than its path leads to (W4)

Found by a review of the operator's tools, who wrote none of the code.

## How it showed

With a symbolic link `former` to `old/01`, the path `former/../02` leads to `/old/02`. `volume remove --destroy-files` on that path erased `/02`, and exited with 0.

Run on a directory that had once been a volume, the command also called it empty although it had files. It did not touch them.

## Cause

`volume remove` and `volume create` go by a path's names alone, so that they work while a volume is down. They took `..` to undo the name before it.

## Fix

Both refuse a path with `..` after a name. A path may still begin with `..`. For a volume that was removed earlier, the message now says whether its directory has files.

## Test

Case W4, which is the review's script with two more steps. It fails without the fix.

## Cost

A harmless path such as `mail/01/../02` is refused too.

## Attack

An independent review tried paths that begin with `..` or `./..`, that have `..` further on, and that lead through a link. No other volume was removed, and `backup run --recursive` still takes such paths.

The review found that the fix had caused a needless error. A restore in place makes its volumes with the same code, so it failed midway if `--into` had `..` after a name. Nothing was lost.
The restore now resolves those paths first. Case W4b is that review's script, and fails without this repair.

A second review attacked the repair with a target that did not exist yet and lay behind a link, and with one that ended in `..`. Both restores succeeded and made their volumes.
