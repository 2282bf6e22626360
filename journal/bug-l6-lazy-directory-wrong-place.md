# L6. A lazy directory that cannot be upgraded sends calls elsewhere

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

A lazy directory that is later removed, or shut in by a `chmod` or a rename, still cannot be upgraded. The calls that need that fail (F9), and none goes to another file.
Opening it by a reserved name would give it a false parent, and so a wrong `..`.

## Test

The three tests of `crates/cli/tests/library/directories.rs`. The review's case passes. `known_bug_a_removed_directory_can_be_passed_to_a_child` shows what is left.

## Cost

`chdir` goes through the mount. So do the opening and listing of directories in a walk that starts at a relative path, such as `find .`, though its files are still served.
Dovecot's and Postfix's deliveries still make no FUSE request with the example settings. We did not measure the walks.

## Attack

A second engineer followed `..` from a removed lazy directory by `fstatat`, `fchdir` and `/proc/self/fd`. Those gave errors, and no call reached another file.
