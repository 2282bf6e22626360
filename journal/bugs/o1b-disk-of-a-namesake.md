# O1b. A node starts on a disk that 0.2 wrote for another cluster of the same name

This is a part of [O1](o1-old-cluster-destroys-new.md) that its fix left open.

## How it showed

Release 0.2 founded two clusters, which `init` named `mail`. A node of the second was started, with the present release, on a disk of the first, and accepted it. The disk's higher epochs can then displace the second cluster's files.

## Cause

Such clusters have no ids, and a node records its authorities only once its cluster is finalized. We had argued that a disk of 0.2 shows nothing else of its cluster. That was wrong: 0.2 keeps the list of revoked certificates
in `data_dir`, even if it is empty, and the list names the key that signed it.

## Fix

A node of a cluster that has etcd and no id, whose disk has no record of authorities yet, refuses to start if every list in that file names a key that it does not trust, and none has a good signature. During a rotation each list is signed by both keys, and both releases
keep the file current, so the check holds across a rollback too. A file that is missing, empty or cut short, or whose signature is damaged, proves nothing and is accepted as before.

## Test

The case O1b fails without the fix. Given the programs of 0.2, it has those found both clusters and write the disk, with the same results. `a_disk_of_release_0_2_is_told_from_its_namesakes…` covers rotation and damage.

## Cost

A node that was down throughout a rotation of the authority does not start until the operator deletes the file, which the error names. The same was already so after `finalize`. So it is if damage hits the 20 bytes that name the key.

A disk without a list is still accepted. That concerns clusters without TLS, or with an outside authority that gave them no list. A `log_dir` has no list either, so one that is swapped without its `data_dir` is noticed only after `finalize`.

## Attack

An independent review founded a cluster with release 0.2, and rotated its authority as the runbook says. Nodes were upgraded after `keys rotate`, once they trusted both keys, and after `keys retire`, and one was rolled back in between.
A second rotation and `finalize` followed. Every node that had been up during the rotations started.

A node that was down throughout a rotation, and was revoked and enrolled again as the runbook says, was refused until its file was deleted. That is the cost above, which the runbook's steps did not mention. Outside authorities were not tried.
