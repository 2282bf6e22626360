# HA2. Under a hold, full disks stayed full

Found by an independent check. With all three disks full, deleting 150 MB freed nothing, and every backup was stopped. Only `erase` of another user made room.

[A held trash](kn7-renamed-holds.md) waits for a backup even on a full disk, and a backup gave way to a full disk. Each waited for the other.

A held volume's backup that begins on a full disk now goes on. It still gives way once half of the room that it found has gone.
The cost is that its snapshot keeps other volumes' deleted files on that disk while it runs. The primary prefers a copy that has room, as before.

The case is HA2.
