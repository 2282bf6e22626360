# TC1g. A clone with the same firmware UUID was the same server

Found by reading, after [TC1d](tc1d-map-names-the-server.md), and listed as a limit until an independent check questioned the argument.

## How it showed

Two machines with the same disks and UUID had one id, so the map could not name one of them. By case TC1d, a partition then loses confirmed writes. We have not run that on two real clones.

## Cause

The id had to outlast a reboot, so that no node would need etcd to return. But a rebooted node needs etcd anyway, since its copies wait for a read of the map.

## Fix

The id also covers the kernel's `boot_id`, so each boot takes a new tenure. Doing so only where the firmware gives no UUID would have left the clones that keep it.

## Test

`a_clone_of_a_servers_disks_on_another_machine_is_another_server`. Case TC1d shows that two ids are enough.

## Cost

Each reboot makes one write to etcd, which every node hears. The node's copies and calls wait for it, and for the sessions of its last boot to expire. After a power cut of a whole cluster, that adds up to one lease term.
We have not measured the return of a whole site. A clone of a running machine with its memory still shares the id.

## Attack

An independent check gave each reboot another `boot_id`, which no test had done. The cost is greater than we had argued: release 0.6 needed only a read, and only on the rebooted node.
Now the node stays out while etcd is full, and a primary that cannot reach etcd ignores it. Two such reboots stopped a volume that release 0.6 kept serving. That is [DA2](da2-reboot-is-unheard.md).
Going back to the old id would trade the outage for a loss.

A node that returned at once was served after 2.8 s, where release 0.6 took 0.6 s. After a power cut of all three it was 6.3 s, and 3.3 s before.
In two of six runs of random faults, calls also failed just after the cluster was healthy again. The one run with logs gave `EIO` for 2 s after an election, and had lost nothing (DA5).
