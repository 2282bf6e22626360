# A healthy reload sometimes lost all of a node's locks

Found by the audit `the_promises_hold_through_faults_with_a_trusted_clock`, in CI at a54739b8.

## How it showed

A process made a lock file just as its daemon stopped serving, and got `EIO` after the reload. The audit rarely shows this, because its clients nearly always release their locks while the daemon waits for that.

## Cause

Sessions are handed on only if every shard says that it is settled. Logging in 28 reloads under the audit's clients showed two ways in which that failed.

1. In 6 reloads, the library's server seemed to have a record left. It counted a ringing doorbell as one. But a process also rings when it drops a connection that the stop has closed, and does not wake the shard for that.
   So a shard that slept after the coordinator's last look ended with its bell ringing.
2. In 2 reloads, only eight of the nine shards reported. Each thread stops its own shards, so none stopped a shard that was on its way to another thread.

The logs of the failed run cannot tell which of the two it met.

## Fix

1. `Server::is_settled` looks at the logs themselves, and ignores the doorbell.
2. Once the threads have ended, the daemon stops any shard that is left, and takes its report.

## Cost

A stopping shard looks at each of its logs every 5 ms.

## Test

`a_stopped_server_is_unsettled_by_a_record_but_not_by_a_bell` fails without the first fix. `a_shard_that_no_thread_has_stopped_is_given_out_once_at_the_end` covers only the pool's part of the second: no test forces that race.

A primary with `polling = "never"` was reloaded again and again, while one process held a lock file and 32 others made occasional calls under the library.
The holder was fenced in 14 of 22 reloads at a3776512, in 15 of 22 with CI's build, and in none of 66 with the fixes.
