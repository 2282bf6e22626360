# A reused device number led a path to another cluster

`a_write_that_is_lost_with_the_supervisor_fences_its_process` failed in 4 of 24 runs when three ran at once, in three ways: `ENOENT` for a
synced file, a fenced process's write that succeeded, and a stranger's bytes in the file. Alone it never failed.

The library knew a mount by its slot and its `st_dev`. When a supervisor dies and its mount is replaced, the kernel frees the device number,
and gives it to the next mount of any kind. If that was another node's, the next reading of `mountinfo` put that node's socket into the old
slot, and kept the old mount point. So the process sent its paths to another cluster, which had a file of the same name.
It needs two mounts of emberfs on one machine.

My first guesses were a race in `emberfs dev`'s unmounting, and a stale negative entry in the process's cache. The third symptom ruled out both.

A slot now also holds a hash of its node's socket. A listed mount with the same device and another node marks the slot dead and takes a new one,
so older ids lead nowhere, and their calls go to the kernel. That costs one hash for each line of emberfs in `mountinfo`.
