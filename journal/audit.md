# Auditing the promises on separate machines

Done by someone who wrote none of the system, from the requirements, `docs/` and `--help`. The
promises are listed in [promises.md](../docs/promises.md).

## How

Each run had five virtual machines of four cores, with TLS between them, and three members of etcd
on three more, with client certificates. `emberfs check record` ran on each of the five, half of its
processes through the mount and half through the library, on private, shared and locked files. The
faults came from outside. A loss of power killed every program and dropped all that the kernel had
not synced, in the journal and the shared area alike. `emberfs check verify` then judged the tapes,
and `emberfs fsck` compared the copies.

The machines' clocks differed by up to 43 ms and drifted by up to 10 µs a second. Allowing for that
would have excused any read that was less than 43 ms stale. So each machine compared its clock with
one reference twenty times a second, and the tapes were corrected before they were judged, which left
an allowance of 1.7 to 2.5 ms. The same samples gave the spells in which a machine was stopped.

The rules are content with a volume that fails every call at once. So the tapes were also searched
for spells in which no fsync succeeded on a volume. That found the one surprise, below.

## The runs

| commit | load | seconds | calls | fsyncs | longest wait | violations |
| --- | --- | --- | --- | --- | --- | --- |
| 4686ef6 | five volumes, 40 processes | 330 | 1,590,365 | 138,065 | 4.93 s | 0 |
| 4686ef6 | the same, with a burst | 300 | 1,733,617 | 161,758 | 4.93 s | 0 |
| 03135a2 | 300 processes, one shared log and one lock | 170 | 2,064,159 | 171,684 | 4.91 s | 0 |
| 03135a2 | three volumes, a million stale blocks | 150 | 677,627 | 62,383 | 4.78 s | 0 |

After each run all five machines read everything back.
