# SY1. The way back destroyed the mail that only the old cluster had

Found by an independent check.

## How it showed

The standby was promoted with `--at` or `--as-is`, and so without the old cluster's last backup. The old cluster followed before the promoted one's first backup had ended. It deleted 10 of 10 later messages.

## Cause

The follower first applied its own cluster's last backup. Nothing differed, so it concluded that the volume had no files of its own, and the next step discarded.

## Fix

A volume has files of its own until it has applied a backup of another cluster. Until then it is not removed either.

## Test

`follow_after_own_backup`.
