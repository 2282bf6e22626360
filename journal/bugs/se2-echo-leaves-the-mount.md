# SE2. A user's inotify watch made the node change root's local files

Found by the independent test of access at 1156deb3.

## How it showed

A local file was mounted on a name in emberfs, and a user watched the directory. When another machine touched that name, the local file's times became 1970.

## Cause

The notifier raises an event by repeating the call on the mount, as root, and the session answers it without a change. Its `utimensat` by name crossed into the other file system, which made the change.

## Fix

The notifier opens every name with `RESOLVE_NO_XDEV`, and changes only that descriptor. A covered name gets a rescan of its directory. Its one lookup by a whole path, which only drops a dentry, no longer follows links.

We read the node's other calls by path. `mkdirat`, `mknodat`, `unlinkat` and `renameat` never cross a mount in their last name. The invalidator uses only reserved names. The searches of `/proc` only read cached attributes.

## Test

`a_change_to_a_covered_name_raises_a_rescan_and_leaves_the_other_file_system_alone`, and the case SE2.

## Cost

Two more system calls for the echo of a write.
