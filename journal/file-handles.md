# File handles that last

**The problem.** An NFS server names files by `name_to_handle_at`. Our handles gave `ESTALE` once the kernel had forgotten the inode, so an export was unusable.

**The design.** A node id is already a file's number, which is the same on every node and never reused. So the mount asks for `FUSE_EXPORT_SUPPORT`, and the kernel's
lookups of `.` and `..` become requests for attributes. Nothing new is sent or stored. A file without links gives `ESTALE`.

**Junctions.** The kernel finds a directory's name by listing its parent for its inode number. A volume lists the directory that another covers, so no handle
below a junction would have worked. We could have changed the listing only for a thread that has just asked for `..`, but a new daemon would not know of that thread.
So every listing of the bare mount now gives the number that `stat` gives. The library's listings still give the covered directory's.

**Another cluster.** We first left the generation at 0. An attack then read one cluster's file with the handle of another's, since both number their inodes alike.
That is what NFS clients would do after a restore into a new cluster. The generation is now a hash of the cluster's qualified name.
A daemon that gave a cached inode another generation would break its open files, and release 0.5 gives 0. So only clusters that were founded or migrated at version 5 get one.
Two older clusters still accept each other's handles. In such a cluster the handle of a [substitute](bugs/f8-moved-directory-estale.md) could also meet another of the same volume, with a chance of 1 in 2^23 for each that is in use.

**An outage.** `open_by_handle_at` turns every error but `ENOMEM` into `ESTALE`, so a live file would seem gone while its volume is unreachable. Those lookups give `ENOMEM` in place of `EIO`.
So do the listings and lookups that [find a directory's path](bugs/fh3-handle-of-a-moving-directory.md).

**The notifier and the invalidator** use handles to ask what the kernel has cached. Their lookups of `.` and `..` get `ESTALE`, as before.

**NFS-Ganesha 4.3** puts the mount's device number into its own handles. Case FH2 restarts the node under another number, with libnfs 4.0 and NFSv3:

| `fsid_type` | three old handles |
| --- | --- |
| the default, or `None` | all `ESTALE` |
| `Major64`, which leaves out the minor number | right, and `ESTALE` for the removed file |

NFSv4, locks through NFS and the kernel's NFS server were not tried.
