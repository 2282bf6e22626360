# CM6. `volume create` and `volume remove` acted on the paths before a bad one

Found by the review of 1156deb3, in its part on operation.

## How it showed

The command failed, and had made or removed some volumes. A creation with bad `--replicas`, or through a symbolic link, left a directory. With a full etcd, `create --resume` failed for a volume that exists.

## Cause

Each path was checked only in its turn, and partly after its `mkdir`.

## Fix

Both commands first check every path without a change. `create` needs a writable map only for a new volume. A fault, or a change by somebody else after the check, can still stop a command halfway.

## Cost

A few more calls for each path.

## Test

Case CM6, `no_volume_is_made_or_removed_by_a_command_that_has_a_bad_path` in `fleet`, and the case of `refusals_change_nothing.py`.
