# NT10. `erase --status` passed while another volume's packs kept the mail

Found by the second independent test of the operator's tools at 1156deb3.

## How it showed

A home lay in the root volume, and then at the same path in a volume of its own. After its erasure and a prune, `--status` passed, but the repository kept its 2 MB.

## Cause

Only the erasure's own volume knew that it owed a purge. The root's later backups counted as clean, although they shared the old pack.

## Fix

Another volume's backup counts as clean only if its chain began after the erasure. The repository's record leads to a purge there too, at most once in 28 days.
By the code, that rule still misses a purge or a full backup that is taken while that volume's own trash, or the purge's parent, has the mail. We have not reproduced that. It is listed as NT10b.

## Cost

Each incremental backup lists its volume's erasures.

## Test

Case NT10, and `another_volumes_erasure_leads_to_one_purge`.
