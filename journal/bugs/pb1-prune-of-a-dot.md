# PB1. `backup prune .` inside one volume pruned every volume

Found by an independent test.

## How it showed

In the top directory of one volume, `emberfs backup prune . --keep-last 1` left every volume of the cluster with one backup. So did `prune "$VOLUME"` with an unset variable.

## Cause

The commands that need no cluster took their paths as bytes, and dropped empty names and dots. Both `.` and the empty path thus meant `/`.

We then read every command that takes a path, and found three more of the kind:

- `prune two` in `/one` pruned `/two`, and `restore .` restored everything.
- A symbolic link stood for the volume that held the link. So `prune /mail/ada`, after that home had moved behind a link, pruned the volume that it had left.
- `backup init --repo s3:bucket/mail`, in another tool's notation, made a directory on the server's own disk.

The other commands make their paths absolute first, and the argument parser refuses an empty one for them.

## Fix

`cli/src/backup/saved_path.rs` reads every such path. `.` starts at the working directory if that is in a mount. Text that could name two places is refused.

| option for a bare name, such as `two` | verdict |
| --- | --- |
| Start it at the working directory | A script that follows the manual would then prune `/one`, if that had a directory `two`. |
| Always refuse it | It breaks such scripts even where there is no doubt. |
| Refuse it only below the top of a mount | Chosen. |

`list`, `verify` and `prune` refuse a link, and `restore` warns that it gives only the link. Following it is not possible, since its text may have any machine's mount point.

## Test

`no_spelling_of_a_path_prunes_another_volume`, and `a_path_is_taken_only_if_it_has_one_meaning`.
An independent test of the fix tried 17 spellings, with links and bind mounts, and found no fault.
