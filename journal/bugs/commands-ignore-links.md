# Commands act on the wrong volume through a symbolic link, or for a mistyped path

Found by a review of the operator's tools.

## How it showed

A review of the operator's tools found it. With a link `ada -> mail/a/ada` at the top of the mount, `backup run`, `fsck`, `volume set` and `locate` on `ada/message` acted on the root volume, and succeeded.
So the message was not backed up or checked, and the quota landed on the root volume. `volume set` also took a mistyped path for the volume above.

## Cause

A node finds a path's volume by the names alone, so that commands work while a volume is down.

## Fix

Those commands, `volume move` and `accept-loss` first follow the path's links (`cli/src/links.rs`), and all but `locate` refuse a path that does not exist. A volume's own path needs no call on the mount, so it
works in an outage as before. From a name that cannot be examined, such as one in a volume that is down, the rest of the path is taken as it is written.

The HTTP endpoint `/locate` still goes by names, because a daemon must not call its own mount. So does `locate --no-follow`, which the example of an `on_move` script uses:
that script must agree with the routing, and must not wait on a node that is cut off.

## Test

`a_link_stands_for_the_volume_that_it_leads_to_and_a_mistyped_path_for_none`.

## Cost

Given a path below the top of a volume that is down, these commands can wait 5 s longer.

## Attack

A second review gave `locate`, `fsck` and `backup run` 20 paths, and compared the volumes with `realpath`. They had relative, absolute, chained, looping and dangling links, links into and out of the mount, and `..` after a link. No command acted
on a wrong volume. Two valid paths, which had several `..` after a link, were refused as missing. `volume create` and `volume remove` refused links.

While the volume that holds a link is down, the link still stands for that volume, and so does a mistyped name. `accept-loss` then offers to accept that volume's loss, although it does print the volume's path.
