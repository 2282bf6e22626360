# A backup visits what changed

> - **Problem.** Each backup read every inode of its volume, and downloaded all of its parent's index.
> - **Decision.** Visit the inodes that the [change log](catching-up.md) names, and download only the blocks that hold their rows.
> - **Its number.** After ten deliveries to a volume of 1.4 million files, a backup reads 1.5 to 2.0 MB. A full one reads 253.

## The options

| option | verdict |
| --- | --- |
| Cache the parent's index on the node | It saves the download but not the scan, and is state that a takeover loses. |
| Visit single names, as an export does | Names are sorted by hash, and a Maildir has about four blocks, so it would save little. |
| Visit the logged inodes | Chosen. It is the old scan over fewer inodes, so it still compares hashes. The totals are the parent's, less the rows that were visited. |

When runs are merged, the inodes in them are simply visited again. A daily whole scan remains. It checks the parent's index, and empties the packs that are mostly dead.

## Is the parent of this history?

A position does not prove it, since a cluster that has gone back in time uses the same positions again. But an inode with the same version and `ctime` in both
shows that they agree up to that version. So a manifest lists what its last records changed, and the next backup looks for the newest inode that still matches. It visits what either history has changed since.

Our first version listed only the inodes that the parent had. A test of forks failed at once: the parent's last record had *removed* a file that the other history kept, and the
backup lacked it. The list now comes from the log, and has the removals too.

We also took every new version to come with a new `ctime`, but [a lock's does not](checks/logged-backups-and-splices.md). A regular file now counts only if the log shows that this record changed its bytes.
Comparing the last writer too would not help, since a session's id is an index, and repeats. Trusting only directories would cost a volume of appends a whole scan each time.

## What each change gained

These are single runs of `scripts/large-server`, with files of 32 bytes. They count all that the three daemons read, in the store and in the repository.

| bytes read for each file of the volume | before, with 158,000 files | after, with 1.4 million |
| --- | --- | --- |
| after ten deliveries: the log, and no least share of 16 MiB for checking old objects | 500 | 1.1 to 1.4 |
| a full backup: one scan for the extents of a thousand files | 35,600 | 179 |

The count includes the scrub and the cleaner. Soon after a heavy load, two small backups seemed to read 106 and 567 MB, and later 1.1 and 10.8. We did not trace those reads.

Of the 500 bytes, 95 were that least share. The second row was a surprise. A snapshot's scans fill no cache, so each file's scan read its blocks of the index, and their filters, again.
