# Noticing a restore of etcd without asking etcd (V8)

> - **Problem.** Nodes could not start on the many releases of etcd that give `Status` only to root. And
>   where they could, health probes could hide a restore.
> - **Options.** Only the cluster id, Raft's term, leases, doubting every outage, or evidence on the nodes' disks.
> - **Decision.** A watermark on each node's disk, beside the signs that etcd gives. It costs one write to
>   etcd for each node every five minutes.

## The problem

Each client compared the length of etcd's log with its revision before it trusted an entry
([restoring.md](restoring.md)). The length comes from `Maintenance.Status`. By their source, etcd 3.4.42 and later,
3.5.28 to 3.5.31, and 3.6.0 to 3.6.11 deny that call to the nodes' users. On 3.5.30 no node of a new cluster started.
The test was also incomplete, since [probes lengthen the log](bugs/probes-hide-etcd-restore.md).

## The options

| sign | what hides a restore | needs root |
| --- | --- | --- |
| etcd's cluster id | the same token | no |
| Raft's term | as many elections as before | no |
| the log's length | probes | often |
| two leases | one election | no |
| a write that the node remembers | losing or rolling back that node's disk too | no |

A restored etcd that has been restarted can be equal to one that was only restarted, so no question to etcd is
complete. Doubting every outage would make each power cut need an operator.

We had rejected remembering the greatest revision, because other writes make up for it, and because a node
knew nothing unless the map had changed. Both objections go if the node writes **a key of its own**, regularly, and
remembers that key's revision. Nobody else raises it, and the node's own next write is conditional on it. A map
that lacks it has lost a confirmed write, so there is no false alarm. It also shows a copy of etcd's disks, which
nothing showed before.

A node raises its watermark after each listing, every five minutes, and as it stops. We left out raising it at
every change, since a volume's creation is news to all 1,200 nodes, and a node that saw a change puts it back anyway.

The log's length is still used where etcd tells it, and the term is new. They cover the case in which every node
that looks has gone back as well. Dropping the length would have made that case worse than in release 0.3.

## What we had not foreseen

- **An era can now begin late**, when the first node with a watermark starts. Nodes that were already watching
  would have stayed in the old era and never checked in, so `confirm-map` would have waited for them. The new stamp is
  therefore also written as a notification. Release 0.3 takes that for damage, which has the same effect: it lists again.
- **Another cluster's map lacks the watermark too.** A misdirected node would have stopped that cluster's volumes.
  It now reads a member first, and fails on a foreign one.
- **A member can report an old term**, by our reading of etcd, just after it has loaded a snapshot. So a fall counts
  only if it is still there after two writes. No test produces that.
- **Alarms came from `Status` too.** Where that is denied, the node lists them, which takes an entry of etcd's log for
  each node every 10 s. A few releases deny both, and there a full etcd shows only when a write fails.

## What is left

A restore goes unnoticed while no node that is up has a watermark from after the snapshot, if it also kept the token,
and the term and the log's length do not show it. Those nodes were down since about the time of the snapshot, or have lost
their disks, or have gone back with etcd. A volume's former copies cannot take over while two of them have their own disks,
since one of those knows the later membership. With two empty disks, the volume waits for `accept-loss`. So a silent fork
needs disks that have gone back or been lost together, which is U5.

## Cost and tests

A look for a restore takes one more read. A stopping node waits for its last watermark until 0.5 s after the stop began, at most.
The cost to etcd in a large fleet has been calculated, and not measured.

`watermarks` and `without_status`, in the map's tests, use a real etcd. The second puts a proxy before it that denies `Status`.
Case V8 was an expected failure. The guide now gives etcd the list of revocations in DER, and the runbook uses `etcdutl`,
as etcd 3.6 requires by its source. Both were run on 3.5.30, since no build of 3.6 was at hand.
