# Old formats are converted as they are read

> - **Problem.** "Only add" had given one call five message variants and a renewal two, and had put seven of a session's fields in false reply slots. Routes and primaries handled each form.
> - **Options.** One set of types with a pass that normalizes them; conversion inside serde; separate types for the wire.
> - **Decision.** Separate types, converted where a message leaves or enters the engine. No encoding changed.

## The options

Only the last was built.

| option | why not, or its cost |
| --- | --- |
| Normalize within one enum | The shortest, but every `match` still names the retired variants, and nothing stops logic from making one. |
| `#[serde(from, into)]` | `into` clones each message. The golden tests would see only the newest form, so they could not check an old sample. The directed tests pass messages without encoding them, and would skip the conversion. |
| [Separate types](../crates/core/engine/src/message/wire.rs) | A new variant needs three lines where it needed one, and the compiler asks for each. With [stored sessions](../crates/core/engine/src/primary/stored_session.rs) it added about 420 lines and 90 of tests. |

We had expected it to remove lines. Routes and primaries lost about 130, but the frozen variants have to be written down somewhere.

## What it found

The variant was chosen in two places. A call's first copy and its resends went through one, which knew all the variants. A leased write's first copy, and the repeats that interrupt a wait for a lock, went through
the other, which dropped the caller's premise on its way to another node. We know of no wrong answer from that. Now every copy of a call says the same.

## How it was checked

The golden files did not change. A new test reads every golden message of versions 4 and 5, writes it again, and compares the bytes. The simulator's traces, which print every message, were identical before and after
in all 48 runs that we compared, with contention, forks, guests, changing lease terms and version 4. Speed was not measured. A call to the node's own primary is no longer converted at all.

## What is left

The replication messages keep their old variants. The recovery table's three impossible inode numbers are now known only to [`Telling`](../crates/core/engine/src/fencing/entry.rs), but its retired entries still reach recovery.
