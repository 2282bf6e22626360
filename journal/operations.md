# Counting the commits and round trips of everyday operations

> - **Problem.** Fixes of losses multiplied the commits of `COPY` by eight and those of `rsync` by 36, and no test noticed.
> - **Options.** Time each step with and without a known delay, and divide. Count the waits in the engine.
> - **Decision.** Three counters, which `emberfs bench operations` reads around each step. The test `budgets` limits them.

Dividing times gave 13 and 20 for the same `COPY` in one run, and negative counts for short steps. It also counts flushes that nobody asked for.

The engine now counts the answers that wait for a commit, the calls that go to another node's primary, and the calls that wait for a confirmation. With one client, each is a wait in a row.
A slow machine can only lower the count of commits, since a commit may be over before anybody waits for it. `--flush-ms` makes that rare. Three runs at a load average of 150 gave the same 42 pairs of counts.
A lease that expires within a step adds round trips, so each budget has a tenth or so to spare.

That was not enough. In one CI run, a `FETCH` away from the primary took 8 commits against a budget of 5. So a step fails only if it exceeds its budget in each of three runs, which misses a regression that strikes only sometimes.

## Exact budgets of commits

Dovecot reads a Maildir again when its last change becomes two seconds old, in whichever command comes then. A pause of 3 s before each step showed that: it took that `FETCH` from 3 commits to 5.
With `--settled`, the benchmark backdates `new` and `cur` between steps, and sends a `NOOP`. The `FETCH` then takes none, with or without the pause. Times are still measured without that option, since it moves work out of the steps.

In 17 runs at a load average of 120 to 160, and one with flushes of 25 ms, every count of commits was the same, except that two were once lower by one, and that `rsync`'s processes race.
So the budgets of commits are now the counts themselves, where they had up to 12 to spare. That at once showed that the count of `tar x` depended on the order of its source directory, so the archive is now sorted. The three runs stay, since a stall of a second within a step can still start that timer.

Round trips to another node vary by a tenth, since leases go by the clock. What can be exact is counted in virtual time instead: `directed/far_names.rs` holds [a far delivery's lookups](far-deliveries.md) to one number.
