# L6. A lazy directory that cannot be upgraded sends calls elsewhere

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

In a working directory that another machine had removed, a shell's `rm ../../../PATH` removed `/PATH` on the machine's root file system. After `chdir` and
`seteuid` beneath a closed directory, `fopen` gave `ENOENT`. `rm -rf` of a tree deeper than `PATH_MAX` gave `EIO`.

## Cause

While the working directory was lazy, the kernel's was `/proc/tty/ldisc`, whose `..` works. A lazy directory is upgraded by its path from the top of the
mount, which fails if it has been removed, if the way is closed, or if the path is too long. `fork` and the forwarded calls went on regardless.

## Fix

The working directory is never lazy. No stand-in refuses `..` even to root, and a raw system call would always have met it.

A directory is opened lazily only if the library has just followed its whole path from the top, and that path has at most 2,048 bytes. Any other is opened by the
kernel. Every libc call that changes users or groups upgrades the lazy directories first.

A lazy directory that is later removed is opened by a reserved name in its last parent, so its `..` is right. The node answers that lookup only for a directory that it has found to be removed from that parent, and only
for the process that has it open. The library then looks the name up once more, so that the kernel drops it and `getcwd` gives `ENOENT`, as on a local disk.

A lazy directory still cannot be upgraded if its parent has been removed too, or if a `chmod` or a rename has shut it in. The calls that need that fail (F9), and none goes to another file.
A reserved name anywhere else would give it a false parent.

## Test

The three tests of `crates/cli/tests/library/directories.rs`. The review's case passes. `a_removed_directory_can_be_passed_to_a_child` was an expected failure, and `known_bug_a_removed_tree_can_be_passed_to_a_child` shows what is left.

## Cost

`chdir` goes through the mount. So do the opening and listing of directories in a walk that starts at a relative path, such as `find .`, though its files are still served.
Dovecot's and Postfix's deliveries still make no FUSE request with the example settings. We did not measure the walks.

## Attack

A second review followed `..` from a removed lazy directory by `fstatat`, `fchdir` and `/proc/self/fd`. Those gave errors, and no call reached another file.

A review compared the upgrade of a removed directory with a local file system in 27 cases, through `fchdir`, `fork` and `/proc/self/fd`. The directory was removed on either machine, replaced, made again, opened twice,
or left under a parent that had moved. `getcwd`, `..`, listings and `mkdir` gave the local answers in all of them, also for a user other than root.
