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

A process whose pid has passed on counts as having no descriptors. A shard keeps the inspections of its last 1,024 lenders.
Keeping each only until its last borrower's exit did not help, since the appends never overlap. A lender that is sent a lock's descriptor over a socket after its inspection is missed.

YL1 is open, and no fix has been tried. The flush at the heir's exit names the lost open file (`is_unaware_heir`), and could mark it as a loser. On a local disk that exit would end the lock too.

## Tests

Cases YL1 to YL3. YL3 is `timed`.
