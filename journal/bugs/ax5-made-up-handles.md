# AX5. A handle of an unknown volume made a healthy node report an outage

An independent check called `open_by_handle_at` as an ordinary user in a user namespace, with a made-up volume. There the kernel asks us before it checks rights. `status` then said "UNAVAILABLE" for 20 s. An NFS server's handle of a removed volume did the same.

The mount noted that the map lacked the volume, but sent the call anyway, and the engine made a route for it.

Such a request now stays in the mount. A removed volume gives `ESTALE` at once. An unknown one does so once the map has answered, and the volume is still unknown 250 ms later. If the map is silent, the error is `ENOMEM`, as before.

The cases are AX5a and AX5b. A handle of a volume that this node has yet to learn of waits up to 250 ms longer.
