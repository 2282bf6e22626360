# Fair locks that add no deadlock

> - **Problem.** Linux's locks let readers starve a writer, but a strict queue can deadlock programs
>   that work on a local disk.
> - **Options.** Let a request overtake the queue if its owner has a lock on that file, if queueing
>   would close a cycle, or if its process holds any lock in the volume.
> - **Decision.** The last option. The options were compared by reasoning and by a property test,
>   and not by speed.

**Problem.** Locks must be fair, and Linux's are not: a request is checked against held locks only,
so readers can starve a writer. But a strict queue makes a request wait for a *waiter*, and programs
were not written for that. With A reading file 1, W waiting to write it, and B holding file 2: if B
asks to read file 1 and queues behind W, and A then asks for file 2, all three hang. On ext4 they run.

**Options**, compared by reasoning and by test, not by speed.

1. Overtake only if the owner already holds a lock on that file. This covers upgrades, but not the
   case above. Tried by removing the wider rule: the property test
   `waiters_are_granted_only_what_is_free_and_none_is_stranded` fails.
2. Overtake only when queueing would close a cycle. That is the fairest, but a later wait on another
   file can close the cycle, so every wait would have to look again at every queue. Not built.
3. *Kept:* a process that holds any lock in the volume waits for held locks alone. All others queue.
   A process that holds nothing cannot be what a holder is waiting for, so the queue is in no cycle.

**What it costs.** Readers that hold some other lock can still starve a writer, as on Linux. Waiters
for the same exclusive lock are served in order whatever they hold. The table sees one volume, so a
request says whether its process holds a lock in another, and [probes](bugs/h7a-deadlock-across-volumes.md) find the cycles through several.

**`flock` upgrades.** Linux drops the old lock before it waits, so two readers can both upgrade.
Doing the same would need a record at the start of a wait. Instead the old lock stops counting while
its owner waits, and is removed by the record that grants its place to someone else.
