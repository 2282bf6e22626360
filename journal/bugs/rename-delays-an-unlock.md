# Under the library, a rename keeps another thread's `flock` past its close (V26)

Found while attacking [the fix of the paths in `/proc`](l16-small-differences.md), which caused it.

## How it showed

One thread repeated `open`, `flock` with `LOCK_NB` and `close`, while others of low priority renamed an unrelated file. Of 13,066 calls, 1,675 were refused although nobody had the file open.

## Cause

After a rename, the library looked at the kept path of each lazy file, and held a counted reference to the file meanwhile. If another thread closed the file just then, the lock was released only when the renaming thread ran again.

## Fix

A kept path is only a hint, and the table's memory is never freed. So a rename or a `chdir` now reads and writes the paths without a reference.

## Test

Case V26, which is the review's script. It is a race, and failed without the fix.

## Cost

None.

## Attack

An independent review found that case V26 passes, and by reading found no harm in a path that is changed without a reference.

The same delay remains in the calls that upgrade every descriptor, since they still hold a reference. With one of these in place of the rename, over 80% of the calls of `flock` were refused:
`syscall(SYS_getppid)`, `access` of `/proc/self/fd`, and an `open` of a loop of links. The last is new with [the fix of V25](v25-library-differs-from-the-mount.md), and on the bare mount it caused no refusal.
The lock ends late and never early, and [the semantics](../../docs/semantics.md) allow a `flock` to end just after its close. This has [a page of its own](v26-scan-delays-an-unlock.md).
