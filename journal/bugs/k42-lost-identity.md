# K42 and S9d. A node whose `identity.toml` is deleted forgets the cluster version, and one whose file is damaged cannot start

Found in development, and listed among the known issues of 0.2.

## How it showed

After one bad byte in the file, the node did not start (S9d). After the file was deleted, the node went back to the oldest protocol version,
although its disk held newer records (K42).

## Cause

The file was the only record of the directory's owner and version.

## Fix

The node keeps a second copy, `identity.spare.toml`, and restores the first from it if that is missing, cannot be read, or names another node or cluster. `doctor` fails
while the first is damaged.

## Test

`identities::a_node_whose_identity_is_deleted_or_damaged_starts_and_knows_the_cluster_version`, and `an_identity_that_is_damaged_into_another_name_is_restored_from_its_spare`, in the daemon. The review's case S9d passes.

## Cost

One more small file.

**What remains.** Damage that leaves valid TOML with an unknown version still stops the start, because it cannot be told from the work of a later
release. Deleting the file mends that. If both files are deleted, a cluster without an id still forgets its version.

## Attack

A second review read the change, and found nothing.
