# L11. A user's own mount redirects root's calls

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

A user mounted a FUSE file system of type `fuse.emberfs` on its home, and named the real node as its source. Under the library, root's
`rm -rf home/mallory/ada` then removed `ada` on the real mount. A first fix checked who owned the mount when the table was read. The review
defeated that with `seteuid` to the user and back, and with a mount point so long that the owner was cut off the line (L11v).

## Cause

The library believed the type and the source of every mount, and any user can choose both.

## Fix

The node shows the `st_dev` of its own mount on the control page, and the library uses a node only for that device. It also connects only
for a mount that root or its effective user has made, and only to a node that runs as the mount's owner. That is checked again for every call, so
a user's own node is not believed after `seteuid` has made the process root. A line of the mount table whose owner is cut off is ignored.

A daemon of release 0.2 shows no device, and the check of the owner then stands alone. A process that still has 0.2's library is not protected.
The `emberfs` command's side of this is under O12.

## Test

`a_mount_that_only_names_a_node_does_not_lead_to_that_node_s_files`, in `crates/cli/tests/library/privileges.rs`. L11 and the library's part of L11v pass.

## Cost

The control page gains a word in space that was zero, which older libraries never read.

## Attack

A second review read the fix, and found nothing. No attack was run.
