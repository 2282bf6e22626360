# E13. One user's threads fill the daemon's memory

Found by the review of 3d6dfa5, in its part on the engine.

## How it showed

1,500 threads of one user wrote the same buffer of 1 MiB through the mount. The daemon grew by 1.3 GiB, and the user's process took 30 MiB.

## Cause

The daemon copies each request, and held any number of them until they were answered.

## Fix

Unanswered writes of over 64 KiB are counted for each user but root (`fuse/src/write_budget.rs`). A user may hold as much as is still free of 1 GiB, so the first gets
512 MiB and leaves half to the others. Beyond that a write gets `ENOMEM`, and has changed nothing. We cannot make it wait, since the mount has one queue for all users.
A short count would tear an append. The library's long writes now count against its own limit for buffers until they are answered, and beyond that they go through the mount.

## Test

The case E13 in `testing/reproductions`, and `a_greedy_user_leaves_room_for_others_and_gets_its_own_back`. The library's part has no test.

## Cost

A user with over 512 large writes under way at once gets errors. Someone with ten user ids can deny other users their large writes while the flood lasts.
Small writes and reads are not counted.

## Attack

A second review saw the case fail without the fix (1,569 MiB), and pass with it. Two hundred threads of one user, each writing 1 MiB at once, got no error, with or without the library.
Where all mail runs as one user, 513 large writes that wait for one takeover would get `ENOMEM`. That was only read.
