# TH9. A new thin copy fetched all of its volume's contents

One run showed it, after the learner's daemon had crashed twice and the primary's once. Nothing was lost. We suspected a dropped learner without an invitation, but that follows nobody, and imports nothing. There were two other causes, and either fits that run.

| cause | fix |
| --- | --- |
| The journal's horizon lagged by up to 30 s. A primary that restarted and won again knew no better one, since the absent copy cannot say what it has. The test's volume was younger than that, so its horizon was the first record. | A primary stores the horizon as soon as a replica falls silent. It then stands still, so that costs one entry. |
| Heartbeats have their own connection, and can reach a restarted learner before its invitation. An unfinished copy then began a full import, until the invitation came. | It keeps the horizon that it has, until it is told another. |

We did not have the replicas tell a new primary their horizon, which needs a message. So 30 s of writes can still be fetched needlessly, if all three copies stop together and one stays away.

## Tests

`the_horizon_outlasts_a_restart_of_the_primary_while_a_copy_is_absent` and `an_unfinished_thin_copy_that_restarts_asks_for_no_old_bytes_before_its_invitation`. Both failed before.
