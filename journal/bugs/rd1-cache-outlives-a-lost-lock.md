# RD1. A process that had lost a lock went on reading from its cache

## How it showed

An independent check cut a node off from the volume of a process's lock. Another server got the lock, and the old holder read a file of another volume for as long as it tried.

## Cause

A cached entry followed only its own volume's lease. A fence revoked the entries of its own shard, and only once the node had heard of the loss.

## Fix

Each shard's counters have a *bound*, after which no entry holds. It is never later than the session of any lock on the node, and the loss of a lock sets it to zero in all shards.
A shard whose bound has passed revokes everything, and raises it. From then on the existing rule applies, by which a caller whose lock is in doubt gets no entry.

| option | why not |
| --- | --- |
| Give a holder's entries its session's deadline | It has entries from before the lock, and so have its children, which the node may not know yet. |
| Revoke in all shards when a session lapses | A paused daemon does not, and the other volume's lease can last half a second longer. |
| Leave the bound in the past while a lock is in doubt | One volume's outage would switch off every process's cache. |

## Cost

A cached call reads one more word, in a line that it read already. A lock's grant reads nine. When a session with a lock lapses, every process on the node fetches its entries again, once.

## Test

Cases RD1a and RD1b, and `a_holders_cache_of_another_volume_ends_before_its_lock_passes_on`.

## Attack

An independent check read the change, and ran both cases with the library of release 0.6. They pass, since the node revokes everything. That library ignores the bound, so it is still exposed while its daemon is paused.
