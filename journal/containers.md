# Containers

A container worked only with the right binds, and nothing said which. Of five that were tried by hand, two silently lost the library, and one gave `ENOTCONN` after a restart of the node.

A restart makes a new mount, which reaches a container only by propagation, and so only if the directory above it is bound. The library needs the top of the mount for its probes, and the runtime
directory for its channel. That is the recipe.

`doctor` checks from the host, since a container seldom has the command, and its operator has no reason to suspect it. It looks only at namespaces in which a process has loaded the library. Otherwise
it would report every service that systemd has sandboxed. A wrong bind is a warning, because a failure would refuse the node's reload.

## Id-mapped mounts

Linux 6.12 allows them if the daemon sets `FUSE_ALLOW_IDMAP`. That flag takes the caller's user and group out of every request that does not create an
inode, on all mounts of the file system. The node needs them to limit each user's writes, to know the notifier, and to check again what the kernel may have checked against an old owner.
So it reads `/proc/TID/status` for each request, and the flag is off unless `idmapped_mounts` is set.

No request says which mount it came through, and so how the thread's ids map to the stored ones.

| option for the second check | verdict |
| --- | --- |
| Leave it out in containers | A former owner could change a file's mode through an old descriptor. |
| Ask `statmount` for the mapping | It needs Linux 6.15, and still does not name the request's mount. |
| **Use the ids that the thread has in its user namespace** | Chosen, if that is a child of the node's and sees only id-mapped mounts of emberfs. Container engines map a mount by that namespace. |

Any other thread is judged by its ids on the host, which can refuse what the kernel allows. An open that lost a race to create its file is never left to the primary alone, since the kernel has checked nothing there.
