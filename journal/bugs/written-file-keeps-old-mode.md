# The mount judged a file that was being written by its old mode

Found by a review of the mount and the library.

## How it showed

With no fault, processes kept writing to a file through one machine's mount. On another machine its owner set the mode to 0600, wrote a secret and called `fsync`. A stranger on the first machine then opened the file and read the secret,
in 97 of 283 rounds. After `chmod 644` the same user got `EACCES`. The old mode lasted for as long as the writers went on. The library leaves refusals to the mount, so it let the stranger in too.

## Cause

The mount left permissions to the kernel, which fetches the file's attributes for each check. But the kernel discards that reply if a write has ended since it asked, or while an `fallocate` is extending the file.
It then goes by the mode and owner that it had before.

## Fix

- **The primary decides who gets in.** The mount sends the caller's groups and capabilities with each `open` of an existing file, each truncation by path and each read of a `user.` attribute. It already did so for removals ([E5](e5-sticky-bit-between-machines.md)).
- **The kernel is made to keep a new mode or owner.** When a reply first shows one for an open file, the invalidator fetches it again, and the replies to writes wait for that. This ends the needless `EACCES`, and makes `access` right.

**What remains.** A process that has the file open for writing can still keep the old mode in its own machine's kernel, with a loop of `fallocate`. Until it stops, `access` and `link` [are refused](fallocate-keeps-old-attributes.md) there, and others can get a needless `EACCES`.
Before `emberfs finalize`, the kernel's word is still taken for a caller that has any file capability or cannot be inspected. So it always is for a root that cannot be inspected. The second part of the fix covers those callers, except beside such a loop.

## Test

`a_file_that_is_being_written_is_closed_to_others_by_a_chmod_elsewhere` in `node/owners.rs` fails without the fix. `a_new_mode_of_an_open_file_is_fetched…` in `page_cache/tracker.rs` covers the second part.
The review's script now has no wrong verdict in about 160 rounds each with 1, 4 and 16 writers.

## Cost

Each such call reads the caller's status in `/proc`. While a file's mode is changed hundreds of times a second elsewhere, its writers run up to four times slower.

## Attack

A review compared 3,332 opens, execs, truncations and attribute reads with tmpfs, for 17 kinds of caller, on the mount and under the library. No stranger got in by a plain `open` in over 4,000 rounds beside writers or `fallocate`. The review found four faults.

| fault | repair | test |
| --- | --- | --- |
| A user with subordinate ids passed for a caller that cannot be inspected, through an overlay of its own. Beside a loop of `fallocate` it read the file in 204 of 340 rounds. | At first, a borrowed id had rights only within the thread's user namespace. That was replaced, as described below. | `an_overlay_of_ones_own…` |
| A caller with `CAP_FSETID`, such as a container's root, lost a file's set-id bits by truncating it. | The primary honours that capability. | `a_truncation_keeps_the_set_id_bits…` |
| Before `emberfs finalize`, root of a user namespace with one id could not open its own file against its mode. | Version 1 leaves that call to the kernel. | `version_1_leaves_an_open…` |
| overlayfs gets `EACCES` when it copies up a file that the caller may not read, if the caller has the mounter's user id and no capabilities. | [Partly repaired](v9-overlay-copy-up.md). The kernel then opens the file with the mounter's capabilities, and neither the request nor `/proc` shows that. We keep the fix, since the old bug was worse. | case V9 |

A review compared 63 kinds of truncation of a set-id file with tmpfs, on the mount and under the library, at protocol versions 1 and 2, and found no difference. The repair for overlays is incomplete: beside a loop of `fallocate`, a stranger that used its overlay from outside its user namespace still read a file of mode 600, in 200 of 200 rounds. It also brought a needless refusal: a process in a nested user namespace cannot read its own file through a rootless overlay, if that namespace does not map the file's owner or group.

## Repair: do not take the kernel's word after a change

The primary cannot know the groups or capabilities of a caller that is outside the node's pid namespace, or that has borrowed an id. It now takes the kernel's word for such a caller only if the file's mode and owner have not changed elsewhere since this mount
first opened it. Otherwise it judges the caller by its user and primary group alone. The second review's two scripts now pass, as does `an_overlay_of_ones_own…`.

**Cost.** Until the last descriptor of such a file on that mount is closed, these callers get `EACCES` if they need a supplementary group or a capability. So they do after a restart of the daemon, for a file that was open before and is being written.

## Attack on that repair

An independent review had strangers with subordinate ids open a file through overlays, after a `chmod 600` elsewhere and beside a loop of `fallocate`. None got in during 55 rounds with no fault, or during 50 in which the writers were killed meanwhile.
**The repair is incomplete: with a reload of that mount's daemon, a stranger read the file in about one round of five, at version 2.** Only the daemon's memory says that a mode has changed, so the next daemon takes the kernel's word for an `open` that has waited through the restart.

The review also read a file through a rootless overlay that needed a capability for it, in eleven situations. The only refusals were the two that the cost above names.

The fault with a reload [is fixed on a mount that has the gate](reload-forgets-a-new-mode.md).
