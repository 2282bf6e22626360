# L1. An ordinary user reads and writes root's files

Found by the review of 3d6dfa5, in its part on the library.

## How it showed

User 4242 read and overwrote a file of mode 600 in a directory of mode 700, which a process of root's had open under the library.
The scripts are `reused-pid-steals-files.sh` and `set-id-exec-steals-files.sh`.

## Cause

The attack needs the file's id, and a channel in the victim's name.

- An upgrade opens a name that contains the id, in the top directory. inotify shows that name to any user, and the id worked on
  every channel of the process.
- A channel belonged to whichever process had the peer's pid when the node accepted the connection. The attacker connected behind a
  long backlog and exited, and root's next process got its pid. Or it kept a channel in a child, and ran a set-id program.

## Fix

Once a file is upgraded, its id works only on the channels that opened or named it while it was lazy and its id was secret. On any
other channel the library must register the descriptor through the kernel, as it does for every real descriptor.

The node also compares `SO_PEERPIDFD` with the process that has the pid now, and refuses the connection if they differ. That check
needs Linux 6.9. The first change stops the theft without it.

## Test

`the_id_of_an_upgraded_file_works_only_on_the_channel_that_used_it` and
`a_connection_whose_process_has_exited_is_not_given_to_the_next_holder_of_its_pid`, in `crates/cli/tests/library/hostile.rs`.
Both scripts pass.

## Cost

None. inotify still shows when an upgraded file is used.

## Attack

A second review read the fix, and found nothing. No attack was run.
