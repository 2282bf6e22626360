# A slow invalidation took back the truncation of a mapped file

Found while running the tests on a very busy machine.

## How it showed

`a_truncation_that_races_with_an_append_leaves_the_kernel_the_true_size` failed once without the gate, at a load average of 400. The file had one byte, and `sendfile` sent that and four zeros.

## Cause

Another machine appended just before this one truncated. The invalidator had been told to raise the kernel's size for that append, and did so only after the kernel had taken the reply to the truncation.
Such a reply waits for the file's invalidations, but not if the file has pages, because the kernel writes none back until it has the reply.

We confirmed that with a temporary random sleep before the size is raised. With up to 10 ms and up to 40 ms, the test failed in both runs.

## Fix

The reply now also waits for a file with pages, if the invalidation under way would raise the size beyond the truncation's. Only a mount that 0.2 made can have pages to write back, and no reply is held for much over a second.

## Test

`no_invalidation_raises_a_mapped_files_size_after_the_kernel_has_truncated_it`, in the crate `fuse`, fails without the fix. With the fix, the first test passed all three runs with such a sleep.

## Cost

Such a truncation waits for the invalidator. A read of the file's last page can be refused with `EAGAIN` meanwhile, as it already could while the truncation was at the primary.
An invalidator that gets no processor for over a second can still raise the size too late.

## Attack

A review truncated a mapped file without the gate while another node appended, mostly with a starved invalidator. `sendfile` was wrong after 26 of 9,046 truncations before the fix, and after 2 of 27,063 with it; those two were not examined. No truncation took over 0.06 s.
The refusal with `EAGAIN` kills a process that reads the mapping with `SIGBUS`, although its byte is always in the file. That happened in about one truncation in seven, with or without the gate, and as often before this fix, but not in release 0.2.
