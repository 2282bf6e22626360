# After an upgrade from 0.2 by reloads, the bare mount refuses `sendfile`

Found by [the second check of the promises](../checks/promise-check-2.md).

**Open.** A restart of the node's unit ends it.

## How it showed

A review found it in [the second check of the promises](../checks/promise-check-2.md). After the reload, `sendfile` and `splice` on the bare mount gave `EINVAL`, and `doctor` reported nothing.

## Cause

The supervisor makes [the gate](m5-stale-page-cache.md) before it attaches the mount, and a reload replaces neither the supervisor nor the invalidator. Without a gate the new daemon refuses those calls,
since the kernel would answer them from pages that can be stale.

## What we considered

We judged these from the code and from the trials of M5, and built none of them.

| idea | why not |
| --- | --- |
| Serve the calls from cached pages, as 0.2 does. | That brings back M5's old bytes, zeros and torn writes in place of a plain error. |
| Have the new daemon keep a gate. | To read an event, a thread opens a file of the mount. If the daemon were killed just then, that thread would wait for the next daemon, which waits for this one to end. |
| Have it start a fourth process for that. | Files that are open already would stay unwatched. The kernel gives no `ETXTBSY` behind a gate, and the table that replaces it must outlive daemons, but the invalidator of 0.2 keeps none. In an outage the supervisor of 0.2 would fail the gate's own opens, so plain reads would give `EPERM`. |
| Set `O_DIRECT` on the caller's descriptor when the kernel asks for a page. | The call that asked has chosen its path already, and a FUSE reply cannot restart it. It would still have to fail. |

## What was done

`doctor` warns when the running node's mount has no gate, and names the restart. It does not fail, because that would refuse every later reload. The daemon's status has the field `lacks_gate` for this.
[The upgrade procedure](../../docs/runbook.md#an-upgrade) now has the restart as a step.

## Test

`the_doctor_warns_of_a_mount_without_a_gate_and_allows_the_reload` (`operating`), and `known_bug_a_reload_gives_the_mount_no_gate` (`promises`). Both use a supervisor of this build that is told to make no gate.

## Attack

A review reloaded one node of a real cluster of 0.2 into this build. `doctor` gave no warning about the gate before the reload. Afterwards it gave the warning and exited with 0, while `sendfile` gave `EINVAL`, and `cat` and `cp` worked.
After a restart of the cluster the warning was gone, and `sendfile` worked.
