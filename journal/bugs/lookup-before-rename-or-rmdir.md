# The kernel trusted its lookups in `rename` and `rmdir`, although another machine had changed the names

Found by a review of the mount and the library.

## How it showed

A review found two wrong answers, each with no fault.

- One machine removed or replaced a directory while another moved it away. Both calls rightly succeeded. The moved directory then listed as empty on the first machine, and its
  files gave `ENOENT`, for as long as anything there kept it in use.
- Three machines made the same `rename` of each of 1,000 files on the bare mount, and 1,171 of those calls succeeded.

## Cause

The kernel looks up the names of such a call, and assumes that they stay as they were while it holds their directories. The request carries only names, so the primary removes whatever has the name by then, and
the kernel marks the inode that it had found as dead. If the other machine's rename comes between the two lookups, both find the same file. The kernel then takes them for two links, and succeeds without a request.

## Fix

The mount follows each thread's lookups (`fuse/src/lookups.rs`).

- An `rmdir` or `rename` names the directory that the kernel expects it to remove, as its *premise*. If that directory would outlive the call, the primary changes nothing and gives `ESTALE`.
- A rename's second lookup gives `ESTALE` if it finds the file of the first, unless both names are shown to have led to it at once.

On that error the kernel repeats the system call with fresh lookups.

## Test

`a_rename_fails_if_another_machine_makes_it_between_its_lookups` and `a_directory_that_is_moved_away_just_before…` in `fuse/tests/mount/moves.rs`, and
`no_call_succeeds_whose_kernel_would_take_a_live_directory_for_removed` among the engine's directed tests. The review's scripts now pass.

## Cost

The kernel repeats a call only once. So a call that loses such a race twice in a row fails with `ESTALE`, and has changed nothing. The daemon keeps about 60 bytes for each thread that has lately made a lookup.
A premise reaches another node only at version 2, which has one more message for it. Callers outside the daemon's pid namespace cannot be told apart, so the race in `rename` remains if another of them makes a request in the middle of
the call (`known_bug_a_caller_outside_the_pid_namespace…`). It also remains for a call whose lookups an earlier daemon answered.

## Attack

A second review reran the scripts, which passed. Two or three machines then raced 250 times in each of ten ways. These included renames of directories, of files with two links and over a target, `RENAME_NOREPLACE`, `RENAME_EXCHANGE`, `link` against `rename`,
and two renames that would make a cycle. No call succeeded wrongly. One of 1,500 exchanges gave `ESTALE`, and changed nothing.

**The fix caused a new bug.** A write also changes a file's time. So a rename between two links of one file gave `ESTALE` while another machine was writing to it, although no name had changed.
`ln -f` makes such a rename, and failed in about 180 of 200 calls beside a steady appender. It failed in none before the fix, or without the appender.

**A repair that we undid.** The kernel starts again after that error. If the source then still named the file, which the target had named in between, we took the two for links and let the rename succeed.

A third review reran both scripts on real nodes. All 200 calls of `ln -f` succeeded, and 1,000 contested files had one winner each.

**That repair let a file with a second link have two winners again.** Three machines passed a token on the bare mount by `rename("free", "held")` and back, with no fault. The file had another link, as `cp -al` makes.
In three runs of three, 455 to 668 of the 7,759 to 12,137 winners got `ENOENT` when they gave the token back. No winner got an error without the other link (8,860 wins), or before the repair (11,967 wins).
By reading, if the file was renamed there, back and there again between the four lookups, its two names were taken for links. The kernel then reported success, and renamed nothing.

A wrong answer is worse than a needless error, so that repair is gone. [V4](v4-ln-f-gives-estale.md) has the one that replaced it.

## Callers outside the pid namespace

**The race in `rmdir` is repaired.** All such callers have the thread id 0, so another's lookup made the daemon forget which directory the call expected. It now remembers their directories by name.
The test is `an_rmdir_from_outside_the_pid_namespace_names_its_directory…`. The cost is up to 32,768 more entries. By reading, the race remains if another such caller finds the replacement under that name between the call's lookup and its request.

**An attempt at `rename` failed.** We gave `ESTALE` to any such caller that found a file of one link under another name than last time, and ran that on a real mount with every thread id set to 0.

| refusals for each new name | result |
| --- | --- |
| One | The race for a free name had one winner. But if the kernel had the target's name cached, it asked again within the same call, and both renames succeeded. |
| Two | Both races had one winner. But a plain `stat` of a file that another machine had renamed gave `ESTALE`, as every reader of a Maildir would get. |

The two lookups of a rename cannot be told from two callers' lookups, and other callers can use up any number of refusals. Run the node in the host's pid namespace.

### Attack on the repair of `rmdir`

An independent review ran three real nodes in a pid namespace of their own, with two other callers making lookups throughout. One machine removed a directory while another exchanged it with a second one.
The surviving directory stayed usable in all 639 races. Before the repair it gave `ENOENT` in 110 of 567. Five ways of replacing a remembered directory, each made 150 times, gave no needless error.
