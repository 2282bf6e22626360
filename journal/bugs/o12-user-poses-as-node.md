# O12. A local user poses as a node, and is sent any file of root's

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

After a start had failed, a user made the runtime directory that the dead mount named, and answered on `admin.sock`.
Root's `emberfs node list` loaded the configuration that the answer named, and sent its `password_file`, the node's key,
to the user. In a variant the mount's source was `unavailable`, which commands took for a relative path.

## Cause

Commands believed any mount of type `fuse.emberfs`, whoever answered in the directory that it named, and any file that
the answer named.

## Fix

A command trusts only root and its own user, at each step:

- It ignores a mount of another user, and a line of the mount table that is cut before the owner. That is the commands'
  half of L11.
- It refuses a source that is not absolute, a runtime directory of another user, and a socket on which another user
  listens.
- It refuses a configuration that a node has named, if another user owns it. A file given with `--config` is the
  caller's choice.

## Test

`a_command_asks_no_user_who_has_made_the_directory_that_a_dead_mount_names` and
`a_command_loads_no_configuration_of_another_user_unless_it_is_told_to` fail at 3d6dfa5.
`another_users_mount_is_ignored_wherever_its_line_is_cut` covers the mount table. The cases O12 and O12v pass.

## Cost

A node that an ordinary user runs can be asked only by that user's commands. Root must use `sudo -u`.

## Attack

A second review reran both cases, and found by reading that a configuration which had been deleted passed the check of
its owner. That is now refused. A user who can write to the directory that holds the configuration can still exchange it
between the check and the read.
