# One flush for a commit: the mirror

> - **Problem.** Damage to a journal's last batch looks like a torn write. So since release 0.5 a commit waited for a second flush, whose *marker* vouched for the first.
>   That made the median on disk 1.6 times that of release 0.4.
> - **Options.** A marker; a twin next to the batch; a parity page; waiting for all three copies; a mirror far from the batch.
> - **Decision.** The mirror. A small batch is written twice, and one flush of the disk's cache follows both writes. Recovery mends each page from either version.

## Why a mirror

A crash may leave any bytes in an unfinished flush. So one flush can never *report* damage to itself, and has to be able to *mend* it.
This is what one journal does with damage to its last confirmed batch, of n pages, after a crash. Tests enumerate the first two columns, and the others are reasoned.
The times are a prototype's, in µs, under a server's load on an idle machine.

| damage | marker | **mirror** | adjacent twin | parity page |
| --- | --- | --- | --- | --- |
| one page | reported | mended | mended | mended |
| the pairs of pages that are silent | n | n | n | n(n+1)/2 |
| 64 KiB in a row | silent | mended | silent | silent |
| one write is lost or misdirected | reported | mended | silent | silent |
| the disk drops both writes of one flush | reported | **silent** | silent | silent |
| write + fsync, p50 / p99 | 823 / 1,770 | 642 / 1,686 | 581 / 1,655 | 563 / 1,239 |

The fifth row is the one way in which the mirror is weaker. A marker is silent there only if its own flush is dropped too. It takes a disk that confirms two distant writes and loses both,
a crash before the next batch, and the same on a second copy. The next batch comes within 10 ms, since an idle journal still gets a marker. After that, a silent loss needs four damaged pages, where it needed two.

## The rules, and where each came from

- **A batch is confirmed only if it and every earlier one is mirrored or vouched for.** The prototype gave no mirror to a batch that nobody awaited. One damaged page there ended the chain, and hid a confirmed record behind it.
- **An anchor does not count as evidence.** We had not seen this. `tests/mirror.rs` plays every sequence of three batches, out of seven kinds, and damages every pair of pages.
  A large batch that only an anchor vouched for had six silent pairs, against the marker's one. Now no sequence has more than with markers, and all together have 228 against 798. No single page is silent in any sequence of four.
- **Every batch vouches for the one before it,** for 64 bytes. So only the last batch relies on its mirror.
- **The head stays short of a mirror that is still needed.** The distance is a quarter of the ring, so a journal whose disk hangs is full at about 62 MB of 256. `fill` counts that.
- **Mirrors keep clear of what the older anchor needs,** or one lost anchor would cost entries. The anchor is written twice whenever the tail moves, so this costs little room. A journal that is over about 73% full uses markers.
- **A mirror's bits are inverted,** against disks that deduplicate. A search for erased text must look for both forms.
- **Mending tries every mixture of an entry's pages.** A CRC is linear, so 2^20 mixtures cost 21 checksums and some milliseconds. The prototype gave up beyond eight damaged pages. An entry of over 76 KiB gets no mirror.
- **A repair is written in place.** We had meant to rewrite the journal, but an ordinary power cut often leaves a mirror without its original. Each would then need room for a second journal, and 256 MB of writes.
  Only pages that are already wrong are written, so a crash meanwhile costs nothing.
- **If the kernel refuses any of a batch's requests,** the flusher waits for the others, and writes the batch again by itself. A failed write is never repeated.

Release 0.5 cannot mend, so mirrors begin at version 5. `status` and `emberfs_journal_mended_entries` report repairs. They cannot tell a power cut from damage, so they do not make a node degraded.

## What it gains, and what it costs

These are µs, p50 / p99, on a virtual machine with 32 processors whose host was busy unless a row says otherwise. Each row is one run, within which the variants alternated.
The first three rows are a C program that keeps journals with group commit on the one disk, with no network or engine. So their last column is the roofline.

| records of 4.6 KB a second | marker | **mirror** | two durable writes | two mirrored batches in flight | writes run ahead of the sync | unprotected |
| --- | --- | --- | --- | --- | --- | --- |
| 3,100, on one journal | 378 / 640 | **207 / 484** | 328 / 637 | 203 / 450 | 219 / 464 | 199 / 426 |
| 3,100, on two of three | 601 / 999 | **401 / 709** | 467 / 873 | 403 / 785 | 393 / 718 | 335 / 700 |
| 9,300, on two of three | 649 / 1,037 | **538 / 788** | 570 / 962 | 538 / 864 | 490 / 846 | 399 / 707 |
| a server's load on real nodes, at `opt-level = 2` | 1,151 / 4,801 | **901 / 3,756** | 1,007 / 4,418 | | | 789 / 3,931 |
| 70% of it, on a quiet host | 876 / 1,904 | **696 / 1,610** | | | | |
| 35% of it on every node, on a quiet host | 993 / 1,900 | **842 / 1,781** | | | | |

- **The mirror is within 4% of the roofline's median on a disk of its own, and within 14% of its p99 in every row of the model.**
- **Overlapping flushes gave no steady gain,** from 7% better to 11% worse at p99, so a commit still waits for the flush before it. This disk seems to serve one request at a time, so an overlap only makes each flush slower. A disk with real queues may differ.
- Mirroring only batches of up to 40 KB gave 926 / 5,273 on real nodes, so the limit stays at 256 KB.
- With the whole load on every node, that build fell behind with every variant, so a saturated disk has not been measured. Nor has Dovecot, since the prototype's gain of 18%.
- A journal writes up to twice the bytes. While its disk hangs it holds a quarter as much. In the simulator, whose journals have 512 KB, 17% more calls failed while two disks crawled.

## The attack

Someone who had not written it read the code, and ran 21 rounds on real disks' power cuts under load, after hung, slow and failed flushes. Each then damaged a page, a sector, 1 MB or the mirror in both journals that had the last message.
No confirmed byte was lost silently, and no crash was taken for damage. They found two weak tests, which are mended: injected power cuts never tore a mirror beside a sound original, and the test of erasure searched only for plain text.
