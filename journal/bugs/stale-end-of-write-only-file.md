# Under the library, a locked append could overwrite fsynced records

Found by a review of the mount and the library.

## How it showed

A review found it, with no fault. Two processes under the library, on two machines, opened one file with `O_WRONLY`. Each repeated `flock`, `lseek` to `SEEK_END`, `write`, `fsync` and an unlock.
Their descriptors were real, as after any `fork`, and other processes called `stat` on the file. Of 11,740 fsynced records, 249 were overwritten.

## Cause

When a process under the library opened a file only for writing, the node registered no callback, so that the process could log its writes. Nothing then corrected the kernel's size.
The kernel does ask for the size in such an `lseek`. But it discards the reply if it has taken another meanwhile, even an older one, and then uses the size that it has.

## Fix

The exception is removed. Every open through the mount registers a callback, so a lock is granted only once the kernel has the last holder's size. That also covers `fseek` and raw system calls.

## Test

`the_kernel_knows_the_end_of_a_file_that_is_open_only_for_writing` (`library`). The review's script lost 18 of 4,684 records before the fix, and none in two runs after it.

## Cost

A `pwrite` through the library to a real, write-only descriptor now waits for an invalidation, as it does on any other real descriptor. Lazy descriptors are not affected. We did not measure it.

## Attack

A second review reran the script, which lost none of 7,308 records. Two machines then made 25,207 such appends under `fcntl` locks, beside processes that called `stat`, `chmod`, `link` and `open` on the file.
The runs covered the library and the bare mount, a lock on the file itself and on another, `lseek` and `fseek`, and appends with and without `fsync`. No record was lost.
