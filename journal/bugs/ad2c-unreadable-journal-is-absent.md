# AD2c. Nodes that started during read errors needed a reload after them

Found by the independent test of the fix of NC1.

## How it showed

Three nodes started while their disks failed all reads. The volume stayed down once the disks worked.

## Cause

Each start kept the unreadable journal and made a new one. Only another start read the kept one again.

## Fix

A journal most of whose pages cannot be read stays as it is. The daemon serves its mount without its copies, reads 16 of the pages every 2 s, and restarts once half of them answer.

## Cost

A journal that has lost most of its pages for good is no longer replaced by itself. The node waits for a new disk, or for the file to be deleted.

## Test

Case AD2c.
