# BB4r. A `prune` that could delete but not write left backups that looked lost

Suspected by the independent test of the fixes of backups at 483f3a9e, and then reproduced.

## How it showed

The command failed, but had removed the backups. `verify` then called them damaged.

## Cause

`prune` goes on after a failed write of the catalog, so that it can free a full store.

## Fix

It stops before any deletion of a backup if that write is forbidden: `EACCES`, `EPERM`, or S3's `AccessDenied`.
Also, a repository that has lost its `config` is no longer taken for none, with the advice of a `backup init` that is refused.

## Cost

A store that reports its quota as `AccessDenied` must be given room before it can be pruned.

## Test

`a_prune_that_may_delete_but_not_write_removes_nothing` and `a_repository_that_has_lost_its_config…` in `backup`. Both use a directory, and not S3.
