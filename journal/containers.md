# Containers

A container worked only with the right binds, and nothing said which. Of five that were tried by hand, two silently lost the library, and one gave `ENOTCONN` after a restart of the node.

A restart makes a new mount, which reaches a container only by propagation, and so only if the directory above it is bound. The library needs the top of the mount for its probes, and the runtime
directory for its channel. That is the recipe.

`doctor` checks from the host, since a container seldom has the command, and its operator has no reason to suspect it. It looks only at namespaces in which a process has loaded the library. Otherwise
it would report every service that systemd has sandboxed. A wrong bind is a warning, because a failure would refuse the node's reload.

## Id-mapped mounts were not built

Linux 6.12 allows them if the daemon sets `FUSE_ALLOW_IDMAP`. By our reading of the kernel, which we did not test, that flag takes the caller's user and group out of every request that does not create an
inode, on all mounts of the file system. The node needs them to judge a caller that it cannot inspect, to limit each user's writes, and to know the notifier. Those would first need another source.
