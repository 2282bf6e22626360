# Everyday loads, beside release 0.3 and ext4

**Question.** Has anything that we did not tune become slower since release 0.3?
**Answer.** Nothing beyond the noise. The large gaps to ext4 are all calls through the mount, and none was closed.

These are release builds of 7ee82d75 and 318cf4c3, with three nodes on eight cores of a busy virtual machine, one volume and journals on tmpfs. Each figure is one run, in ms, with warm caches.
Runs of one build differed by up to a factor of two.

| through the library | ext4 | 0.3 | 7ee82d75 |
| --- | --- | --- | --- |
| 100,000 files of 1 to 6 KB: `cp -r` | 5,221 | 12,921 | 7,244 |
| `ls -lR` by an absolute path; by a relative one | 635; 530 | 1,533; 4,107 | 664; 1,803 |
| `tar c` | 1,122 | 4,462 | 4,591 |
| `rm -r`, with ext4's disk busy | 18,165 | 5,215 | 4,068 |
| 10,000 such files: `rsync -a` in; out | 611; 474 | 2,515; 3,514 | 2,030; 2,812 |
| 25 MB in steps of 8 KB: write and fsync; read | 57; 15 | 71; 53 | 69; 39 |
| a Maildir of 100,000 messages: Dovecot's first `SELECT`; a later one | 925; 18 | 1,025; 26 | 967; 26 |
| a delivery to it; a `FETCH` of 5,000 | 480; 1,468 | 498; 1,645 | 553; 1,842 |
| Dovecot with 4 clients on a node that is not the primary, median: a delivery; an IMAP command | | 5.9; 5.4 | 5.1; 4.7 |

| on the bare mount, alternating | 0.3 | 7ee82d75 |
| --- | --- | --- |
| 2,000 files: `rsync -a` in | 3,590, 3,478 | 3,389, 4,801 |
| `rsync -a` out | 1,845, 1,617 | 1,222, 1,430 |
| `ls -lR` | 846, 973 | 754, 721 |
| `tar c` | 1,406, 1,469 | 1,469, 1,429 |
| `rm -r` | 409, 353 | 417, 515 |
| 25 MB in steps of 8 KB, six runs: write and fsync | 302 to 462 | 259 to 307 |
| read | 542 to 580 | 556 to 579 |

Changes through the bare mount now wait for their commits, so with journals on disk they will be slower than in 0.3. That was not measured here.

## The gaps

- **A read through the mount takes 175 µs**, since it waits at the gate, whose event costs a further open. `tar` is 65 times slower than on ext4. The library does not help `dd`, which reads descriptor 0, and that is always real.
- **`rsync` 3.5 opens each directory of each file's path with `O_PATH`.** The library leaves that to the kernel. Serving it would need lazy directories below a real descriptor, which could not always be upgraded.
- **On a node that is not the primary**, `stat` by name is 31% of an IMAP session's waiting, against 6 to 14% on the primary. There a change [brings no cache entries](process-cache.md).
