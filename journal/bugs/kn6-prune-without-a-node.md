# KN6. `prune` on a machine without a node ignored the repository's owner

An independent check found this [known gap](b1-drill-stops-the-backups.md) missing from the known issues. A drill's operator could remove the live cluster's backups.

Such a machine has no cluster to compare with the owner. So `prune` now needs a running node of the owner on this machine, its configuration, or `--without-node`. A script that prunes from elsewhere must add that option.

The test is `a_machine_without_a_node_prunes_only_if_it_is_told_that_it_may`.
