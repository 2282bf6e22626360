# W1. The restores of a rebuilt cluster bring back volumes that it does not have

Found by an independent review.

## How it showed

A cluster was lost, and a new one was restored from its backups and then backed up. Every restore of the new cluster's backups succeeded, and
included a volume that only the old cluster had had. Deleted users' mail returned. If a link now led along that path, the path gave the old contents.
That happened in three ways:

1. The old cluster had removed the volume, and `prune` had since expired its backups of the volume above.
2. The new cluster was restored with `--at`, from before the volume was made.
3. The new cluster removed the restored volume before its first backup.

## Cause

The backups of a removed volume never expire. A restore leaves them out only if a later backup of a volume above lacks the mount point, and that backup had to be of the same cluster.
Another cluster may still be waiting for its restore, and nothing in the repository said whether it was.

## Fix

`prune` keeps each cluster's last backup of a volume for as long as a volume below has an older backup. That closes the first way.

A complete restore into the same path of a mount now leaves an empty object in `restores/`, whose name has the path, the cluster and a date after every backup that had begun.
That cluster is then no longer waiting for anything at or below the path. So its later backups show, by the lack of a mount point, that it does not have a volume.
A restore that fails or skips anything leaves no record. A volume whose backup is later than the record is not affected, and `--at` still reaches one that is left out.

## Test

The cases W1a to W1e fail without the fix. W1a is the review's script. W1d and W1e restore each volume by itself, so W1d depends on `prune` alone.

## Cost

An earlier cluster's last backup of a volume stays for good, with its files, if a removed volume lies below it. Each `prune` of that volume then lists the manifests below it.
A restore lists `restores/`. One that recreates volumes also lists all manifests and locks, and writes one object. If it cannot, it succeeds with a warning.

## What remains

Without a record that covers the volume's path, the second and third ways remain. That is so if each volume was restored by itself and this one never was (case W1f),
if the restore could only read the repository, or if release 0.2 made it. The repository then looks exactly as it does while the new cluster is waiting for that volume, so the restore keeps the volume.
It names the cluster of each backup that it uses.

## Attack

An independent review rebuilt a cluster with nested volumes twice. Each new cluster was backed up before its restore and after it, and the first also after a restore of only one directory.
The repository was pruned between those steps. Every restore of `/` had every volume, `verify` passed, and a dry run left no record.

The review found that the fix had caused a new bug. A restore with `--allow-missing-volumes` left a record although it had left a volume out.
After the new cluster's next backup, that volume counted as removed. A restore of its path then exited with 0 and restored nothing, unless it was given `--at`.

A restore that leaves out a volume below its path now leaves no record. Case W1g is the review's script, and fails without this repair.

An independent review left out a volume two levels down, in restores of `/` and of the volume above it, with `--allow-missing-volumes` and with `--keep-going`.
After the new cluster's next backup, a restore of that volume's path gave its file each time.
