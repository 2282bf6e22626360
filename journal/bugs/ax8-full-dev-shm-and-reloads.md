# AX8. A user who filled `/dev/shm` turned a reload into an outage

An independent check kept `/dev/shm` full as an ordinary user, and reloaded the node. Without space, the daemon could not hand on its sessions, so all locks were lost. Without inodes, the new daemon could not make its sockets.

The cause is that the runtime directory shared a file system with all users. The service's supervisor now mounts a tmpfs of its own in `/run`, under the name that releases already look for first. A directory that is still in `/dev/shm` stays in use until a stop removes it, since it may hold fences.

| option | why not |
| --- | --- |
| Always mount on the directory in `/dev/shm` | A service with a private `/dev`, such as Dovecot's, does not see that mount. |
| A plain directory in `/run` | Users' process logs could then fill `/run` for the whole system. |
| Mount in `/run` for every node | Each killed node of `emberfs dev` or of a test would leave a mount there. |
| Allocate the files beforehand | A socket cannot be bound without a new inode. |

So the unit asks for it, with `EMBERFS_USE_RUN`. For any other node, `doctor` refuses a reload while the directory is full. A user who fills it just after that look still wins there, which the known issues say.

The cases are AX8a to AX8d. Containers that bind the runtime directory need its new path.
