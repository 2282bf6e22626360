# ST9, DE4. An index took no writes although its disk had room again

Found by the independent tests of storage and of our dependencies at 1156deb3.

## How it showed

A node stayed full after inodes were freed, and took no more writes after one `EDQUOT`.

## Cause

A read-only index was opened again only once more bytes were free. And RocksDB resumes by itself only after `ENOSPC`.

## Fix

An index that has met a quota counts as read-only. It is opened again once a new file of half the ballast's size can be made.

## Cost

One restart of the daemon after a quota was met.

## Test

The cases ST9 and DE4.
