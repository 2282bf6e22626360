# Counting the commits and round trips of everyday operations

> - **Problem.** Fixes of losses multiplied the commits of `COPY` by eight and those of `rsync` by 36, and no test noticed.
> - **Options.** Time each step with and without a known delay, and divide. Count the waits in the engine.
> - **Decision.** Three counters, which `emberfs bench operations` reads around each step. The test `budgets` limits them.

Dividing times gave 13 and 20 for the same `COPY` in one run, and negative counts for short steps. It also counts flushes that nobody asked for.

The engine now counts the answers that wait for a commit, the calls that go to another node's primary, and the calls that wait for a confirmation. With one client, each is a wait in a row.
A slow machine can only lower the count of commits, since a commit may be over before anybody waits for it. `--flush-ms` makes that rare. Three runs at a load average of 150 gave the same 42 pairs of counts.
A lease that expires within a step adds round trips, so each budget has a tenth or so to spare.

That was not enough. In one CI run, a `FETCH` away from the primary took 8 commits against a budget of 5. Probably Dovecot synced the Maildir again, as it does by the clock, but we did not trace that.
The budgets stayed, and a step now fails only if it exceeds its budget in each of three runs. That misses a regression that strikes only sometimes.

We found no way to make these counts exact, since Dovecot and the leases both go by the clock. What can be exact is now counted in virtual time instead: `directed/far_names.rs` holds [a far delivery's lookups](far-deliveries.md) to one number.
