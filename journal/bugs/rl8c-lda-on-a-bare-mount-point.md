# RL8c. Sieve skipped a filter if `dovecot-lda` began before the mount existed

This was listed as a limit, since a bare directory can give only errors that Sieve takes for final. An independent check of 54397479 pointed out that the wrapper can give a better one.

## Fix

`examples/dovecot/lda` exits with 75 unless emberfs is mounted on its path. Our first version took any emberfs mount, and so failed on a machine that had another. A mount that is there stays, and gives a temporary error while its node is stopped ([RL8](rl8-sieve-skips-filter.md)).

## Test

Case RL8c. It used to stand in for `dovecot-lda` with an LMTP delivery whose mount vanished after `RCPT`, which takes an `umount` by hand. It now runs the wrapper, and failed with the earlier one.
