# Every `EIO` has a cause

**Problem.** A program saw `EIO`, and the operator could not find out why. Elections left no trace either.
**Options.** Carry a cause inside every error, keep counters in each component, or report it as a log event.
**Decision.** The code that decides on `EIO` emits one log event. A layer of the node's log counts it and limits its rate.
**Number.** 1,000 failed fsyncs add 1,000 to `emberfs_eio_total`, and at most one line a second to the log.

`EIO` is decided in the route, the primary, the file system, the FUSE session, the supervisor and the page
cache invalidator. These run on several threads and in three processes.

- **A cause inside `Errno`** would reach the caller's node even from a remote primary. But it changes the wire
  format and the reply cache, and every comparison with `EIO`.
- **Counters in each component** need a path from each into the status, and a rate limiter with a clock in each.
- **A log event** needs neither, and the engine stays pure. The price is that an `EIO` from a remote primary
  appears twice: as `remote` on the caller's node, and with its real cause on the primary.

The library's own `EIO`, for a daemon that is dead or frozen, is not counted: no daemon is there to count it.

## Elections

A copy changes its role in a dozen places. Instead of a log line in each, one function compares the copy's role,
epoch and members with what it last logged, after each step. It cannot miss a path that is added later.

## Dovecot's settings

The engine used to know the names of Dovecot's lock files, and `fail_stop` defaulted to its paths. Both are now
empty by default, and `examples/dovecot/emberfs.toml` sets them. `emberfs dev` and `doctor` read that same file,
so they cannot drift from it. We considered storing the lock file names in the map, which would make all nodes
agree. That needs a new kind of entry and a command to change it, so for now the risk is a known issue.
