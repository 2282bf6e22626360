# YL1 to YL3. What the inspection of lenders missed, and what it cost

The independent test of [the repairs of XF1 to XF3](xf1-gaps-in-loans.md) found these at 1da62544. Those repairs had caused YL2 and YL3.

## How they showed

- YL1: a shell shared a `flock`, and lent a descriptor to `cat`. The lock was lost, the shell was killed, and `cat` overwrote the next holder's record.
- YL2: a shell left `cat > log` running, and exited. Another process got its pid and lost a `flock`, and `cat` got `EIO`.
- YL3: a server with 10,000 descriptors had 100 short jobs a second append to its log, beside a `flock` in another volume. The median write took 2 to 7 s.

## Causes

- YL1: an heir becomes a loser only by an inspection, and a dead one has no descriptors left to inspect.
- YL2: the inspector read the descriptors of whichever process had the lender's pid.
- YL3: each borrower's exit made the node forget its lender's inspection, so each job waited for another listing, and the kernel lets one append run at a time.

## Fixes

A process whose pid has passed on counts as having no descriptors, which fixes YL2. That misses a pid which a thread has taken, since `pidfd_open` refuses one (ZF1, open).

YL3 is open after two attempts. Keeping a lender's inspection until its last borrower's exit did not help, since the appends never overlap.
Keeping the inspections of the last 1,024 lenders brought the median back to 2 ms. But the independent test at 1f8c85d0 then lost a synced record: a lender was sent a `flock` over a socket after its inspection, and still counted as clear (ZF2b).
We undid that, since it bought speed with safety. It had not helped with a `flock` that is taken again and again, either.

The same loss remains if the lender was inspected for a write of its own (ZF2a), and no fix has been tried. `may_have_received` and `expire_inspections` cover only the caller, and should cover its lenders.

YL1 is open, and no fix has been tried. The flush at the heir's exit names the lost open file (`is_unaware_heir`), and could mark it as a loser. On a local disk that exit would end the lock too.

## Init counted as an heir

After the repair of XF1, `a_restart_fences_the_lock_holders_of_each_shard_and_nobody_else` failed every time on a machine where root may not read init's descriptors. A process whose descriptors cannot be seen counts as sharing every lock.
So after any lost `flock`, an orphan's write through an inherited descriptor gave `EIO`. The cases had missed that, since they have an init of their own. Init no longer counts as an ancestor, though it still counts as an opener.
Any other ancestor that the node cannot inspect still costs that `EIO`. An init that holds a lock, and lends a descriptor that it has not opened, is no longer covered.

## Tests

Cases YL1 to YL3, ZF1, ZF2a and ZF2b. YL3 and ZF2b are `timed`.
