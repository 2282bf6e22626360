# The baseline

> - **Problem.** Later versions need a fixed commit to be measured against.
> - **Result.** The baseline is commit 2b13ec6, the first on which a cluster and the mail benchmark
>   worked together. Through the mount, with journals on disk, its write and fsync had a p99 of 1.05
>   to 1.32 ms.

The tag `baseline` is commit `2b13ec6`, the first on which `emberfs dev` and `emberfs bench mail`
worked together. It has TLS, and no client library. Later versions are measured against it:

    git worktree add ../baseline baseline && make -C ../baseline build
    BUILD=../baseline/target/release scripts/measure disk mount:write mount:append

Three runs of 3 s on an otherwise idle 32-core virtual machine (AMD EPYC), with all three copies on
its one disk, 40 processes, 1 to 8 KB, and 2,000 mailboxes. Times are p50 / p99 in µs.

| through the mount | run 1 | run 2 | run 3 |
| --- | --- | --- | --- |
| **journals on disk** | | | |
| write + fsync at 1,667/s | 455 / 1,075 | 464 / 1,053 | 507 / 1,322 |
| open, append, fsync, close at 1,667/s | 1,120 / 2,355 | 1,155 / 3,045 | 1,161 / 2,640 |
| flat out, a second; the floor's | 23,423; 32,031 | 22,958; 33,313 | 21,540; 33,330 |
| Maildir flat out, a second; ext4's | 902; 10,171 | 1,019; 10,177 | 1,012; 7,987 |
| 300 processes append to one file, a second; ext4's | 2,043; 9,672 | 1,680; 9,696 | 2,678; 8,869 |
| the same under a lock; one process alone | 634; 1,169 | 496; 1,241 | 490; 1,047 |
| **journals on tmpfs** | | | |
| the floor at 1,667/s | 23 / 53 | 20 / 42 | 24 / 54 |
| write + fsync at 1,667/s | 160 / 493 | 172 / 626 | 173 / 563 |
| open, append, fsync, close at 1,667/s | 735 / 1,730 | 678 / 1,565 | 743 / 1,905 |
| flat out, a second; the floor's | 26,411; 58,694 | 24,385; 59,625 | 23,523; 58,158 |

This machine wakes a thread more slowly than the Intel one on which the other pages' profiles were
taken: its floor does a quarter as much flat out. Ratios do not carry from one to the other.
