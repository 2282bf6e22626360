# O1r. The new package left an unmigrated cluster without a daemon that could start

Suspected by the independent test of the fixes of commands and etcd, at 35dbc12a.

## How it showed

By the code. The supervisor starts the installed program after a crash, and that refuses a node without a `cluster_id`. We did not run such a crash.

## Cause

Nothing kept the package from being installed before the runbook's stop.

## Fix

The package's `preinst` refuses an upgrade while emberfs is mounted and `config.toml` has no `cluster_id`. Programs that are copied by hand have no such check.

## Cost

None.

## Test

`the_package_runs_a_cluster…` in `operating`.
