# Extended attributes and holes

**Problem.** `rsync -aX` and `cp -a --preserve=xattr` failed, and a backup must keep extended attributes.
**Options.** A new table in the shared area; a region of the file's own extents; or a second inode.
**Decision.** A second inode, whose number is the file's with bit 44 set. The store, replication and backups
needed no change, a file without attributes pays one byte, and a write is still one FUSE request.

## Where they are kept

A table of its own needs new records, digestion, export, import, comparison and repair: six places, each
with its own way to lose data. A region beyond the greatest offset reuses the extents, but directories have
none, and export and repair rely on that. The contents of a second inode need nothing new, and ext4 and
ZFS keep large attributes in the same way. The price is that each change rewrites all of a file's
attributes, so those are limited to 128 KiB.

Our first version gave the second inode an ordinary number, and kept that in the file's inode. That grew
every inode in memory by 16 bytes, and every reply in the ring with it. A flag fits in the padding.

## No added request

Once a FUSE file system answers `getxattr`, Linux may ask for `security.capability` before each write. It
does not for files that are opened with `FOPEN_DIRECT_IO`, as ours are, and a test counts the requests.
Only `user.` and `trusted.` names are kept. For any other the FUSE layer answers `EOPNOTSUPP` by itself, so the
kernel's own questions about capabilities and ACLs never wait for a primary, and `ls -l` stops asking after the first.

## Holes

`SEEK_HOLE` walks the tail's extents and, in the gaps between them, asks the shared area for the next run of
data. We wanted to skip the walk when a file's block count covers its size, but that count is only an upper
bound: overwriting one block of a sparse file often enough makes it look dense.
