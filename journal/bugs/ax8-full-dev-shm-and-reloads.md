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

## Attack

An independent check took a node from release 0.6 through reloads, restarts, kills and a rollback with the unit's variable, while locks were held and fences were owed. As root it kept them all. The package's upgrade, reboot and rollback also passed under a real systemd.
AX8a to AX8d are stricter than the script that found the bug, since they also say whether the reload must take place. The check found these faults.

- **LA1, fixed.** A node that is not root took its own directory in `/dev/shm` for a stranger's. It moved to `/run` without its fences, so a process that had lost its lock wrote on. The test is now for the node's own user.
- **LA2a, fixed.** An empty directory at the new path did the same to any node. A container's engine makes one if it is given that path early. The supervisor now removes it while the old one is in use.
- **LA2b, open.** That directory also misleads a node that is running. Commands could prefer the directory with the node's lock. But a supervisor of 0.6 would still send its next daemon to the empty one, and `doctor` would no longer refuse that reload. So the changelog warns of it.

Once a lock has been lost, its family's fence keeps the directory in `/dev/shm` until a reboot. The race with `doctor` on a node without the unit is now the expected failure SB18.
