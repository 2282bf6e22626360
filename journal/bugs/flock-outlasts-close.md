# A flock outlasted its close

## The problem

A process closed its only descriptor of a locked file, and a `flock` on another node was then refused.

## What the kernel allows

With a small FUSE server on Linux 7.3, the last `close` and an earlier one sent the same `FLUSH`, and `close` returned although `RELEASE` was never
answered. So the node can neither end the lock at the flush nor make `close` wait. But the release is in the kernel's queue when `close` returns.

## The options

| option | verdict |
| --- | --- |
| Try a refused lock again after a millisecond. | It slows every refusal, and fails on a busy machine. |
| Tell the primary of each flush of a locked file. | Every such close pays a round trip, and the primary must still ask later. |
| Before a refusal, ask the holder's node, which first empties its kernel's queue. | Chosen. Only a refusal pays. |

The holder's node answers only if no unlock is under way. Otherwise the unlock itself lets the parked call succeed. Afterwards 0 of 3,000 closes left the lock held, on a busy machine.

## What it costs, and what remains

A refused `flock` takes one more round trip, or 250 ms if the holder's node does not answer. A node that takes longer than that to read its queue
still causes the needless refusal. The messages are new in version 3.

That remainder is J7, and `known_bug_a_closed_files_lock_is_granted…` shows it. We tried waiting until the holder's session ends. Then every request that must not wait took a lease term if the holder's node was cut off,
and waited likewise behind an unlock that was held for a change. Three tests of the engine that require a prompt refusal failed, so we undid that.

## Locks of open file descriptions

These still ended just after their close, since the kernel's request does not tell them from a process's `fcntl` locks. Under the library, another node was refused after 39 of 40 closes.
The primary now asks about every `fcntl` lock, also for `F_GETLK`, unless the library took it. So mail software under the library gets its refusals as quickly as before, and the bare mount pays the round trip.
It also asks if both callers use one kernel: their requests arrive in order, but an unlock can then wait for a lease, and be overtaken.
