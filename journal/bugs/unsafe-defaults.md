# Dovecot's protections are defaults, and `status` reports three more faults

## The problem

A node that was enrolled without `--dovecot` had empty `fail_stop` and `lock_files`. Dovecot then damaged its indexes after an
`EIO`, and could give one UID to two messages ([mail.md](../mail.md)). `emberfs dev` added the lists itself, so the demonstration was
safer than an installation. Nothing compared the nodes' lists.

## The options

| option | verdict |
| --- | --- |
| Change the two fields' defaults. | It reaches no enrolled node, since `enroll` wrote `fail_stop = []` into every file. An operator who names one program of their own would also lose Dovecot's. |
| Take an empty list to mean the default. | It reaches enrolled nodes, but keeps the second trap. |
| **Add Dovecot's names to whatever the file lists**, unless `protect_dovecot` is false. | Chosen. The names match no other program. |
| Keep the lists in the map. | The supervisor and the invalidator need `fail_stop` while the map is down. |

`enroll` now leaves out each setting that is at its default. It still writes `http` and `on_move`: the deployment guide of 0.3 replaces
the second line with `sed`, which would silently do nothing without it.

`status --cluster` compares the whole lists, and names the nodes that differ from the most common. That costs a few hundred bytes in
each node's summary. The lists cost each create a comparison with two names, as they always did with the example's settings.

A hypervisor can hide its flag in the processor. The default for `clock_runs_through_pauses` therefore also looks at the firmware's
vendor and product, and at the clock sources.

## False health

- A node that could not bind its `http` address logged one line, and stayed "healthy" without routing or metrics. It is now degraded,
  and tries again every second. Refusing to start would turn a lost metric into lost service.
- Two copies in one rack, as after a drain, are reported by each node that holds one. Nodes without racks count as one rack each.
- `volume set` took any path inside a volume, so a quota meant for one user bounced the others' mail for good. It now changes a quota
  only through the volume's top directory, and the Dovecot example makes a full quota a temporary failure.
