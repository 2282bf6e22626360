# M4. `fchmod` goes by the owner that the kernel last saw

Found by the review of 3d6dfa5, in its part on the mount.

## How it showed

After a `chown` on another machine, the former owner changed the mode of root's file from 0600 to 0666, through an old
descriptor in a user namespace with subordinate ids. The new owner got `EPERM`.

## Cause

The kernel checks `fchmod`, `fchown` and `futimens` against its cached owner. The primary checked again, but not for a
caller with any capability in a namespace of more than one user. And a `chown` invalidated nothing.

## Fix

The primary now knows the caller's capabilities and their reach ([E5](e5-sticky-bit-between-machines.md)). A `chown`
invalidates the kernels that have the file open, as a truncation does.

At first no kernel was told of a change to a directory, so the new owner of an open directory still got `EPERM` until it called `fstat`. An open directory now has a callback too. The invalidator
cannot refresh it by a lookup, which would move its dentry, so it opens the cached inode with `open_by_handle_at` and asks for its attributes.

That needless error remains on a node without `CAP_DAC_READ_SEARCH`, while the node is cut off, and for a descriptor that was opened through a [substitute](f8-moved-directory-estale.md). It grants nothing.

## Test

`a_former_owner_cannot_change_an_open_directory` and `a_new_owner_can_change_an_open_file` fail at 3d6dfa5. The cases
M4a and M4b pass. `a_new_owner_can_change_an_open_directory` was an expected failure until directories had callbacks.
`known_bug_a_new_owner_of_an_open_directory…` shows what remains on a node that is cut off. The kernel refuses that call without a request, so the node cannot give `EIO` in its place.

## Cost

A `chown` of a file or directory that is open through another mount waits for that node, as a write does. The former owner's half
needs version 2, as in E5.

## Attack

Root without capabilities could still change a directory that it had ceased to own. That is mended with
[E5](e5-sticky-bit-between-machines.md).

A review attacked the callbacks for directories on real nodes, and found nothing. After each of 495 `chown`s on another machine, the new owner's `fchmod` succeeded and the former owner's gave `EPERM`.
The directories included a volume's top, moved and removed ones, and ones that another process kept changing. Three stayed open through a reload, a crash and a handover.
While a node that had the directory open was frozen, a `chown` elsewhere took 3 s, and a `chmod` or a new file was not delayed. A cluster with nodes of 0.2 was not tried.

## Why the error stays on a node that is cut off

The kernel compares the caller with the one owner that it has cached, before it sends a request. That node cannot know the new owner, and no owner matches every caller, so no value that we could store turns `EPERM` into `EIO`.
Marking the inode as bad at each lapse would, but would break every open directory for good after a short outage. Mounting without `default_permissions` would move all checks of permissions into the daemon. The call could not succeed in either case.

### The attempt without `default_permissions`

We built it, with the caller's credentials in each lookup, creation, link and open, so that the primary judges them. On three real nodes the `fchmod` then gave `EIO`, and another user was still kept from a private file and a private directory.

But some calls make no request, and without that option the kernel does not check them either. That user opened root's FIFO of mode 0600. He also added an inotify watch to root's directory of mode 0700, and was told the name of a new file in it.
Both give `EACCES` today. So the change trades the wrong error for a leak, and we dropped it.
