# A tree that a storage engineer can read

> - **Problem.** The tree had 26 flat crates, over a hundred coined words, and objects with over 30 fields
>   spread across a dozen files.
> - **Options.** Rename by hand, or generate the moves and renames from a table. Keep or replace each coined word.
> - **Decision.** The moves and renames were generated, and the comments and documents were rewritten by hand.
>   A reader who had not seen the code then explained an fsync and a takeover correctly, and got lost in 25 places.

## How behaviour was kept

Splitting `Primary`, `Route` and `VolumeCopy` into parts with private fields had to change nothing. The simulator is
deterministic, so we compared its full traces of 24 seeds, and its counters over 150, before and after. They were
identical.

The renames were not so harmless. Some tests drop messages whose `Debug` text contains a name, such as `"Ask"`. After
the renames five of them failed, and others passed without dropping anything. We had assumed that the compiler would
find every use of a name. The tests now match the new names, but they are still exposed to the next rename.

## Words that we kept

- **seal**, because CORFU and LogDevice use it in this sense, and a replica also seals an epoch without voting.
- **import and export**, for the two ends of a snapshot transfer, as in Ceph's `export-diff`.
- **answer**, as an ordinary verb.
- The JSON fields `stranded` and `edition`, and the role `claiming`, because scripts may read them.

## Where the newcomer got lost

The reader had only the tree, and was asked to explain the path of an fsync, a takeover, and where `FUSE_SYNCFS`
would go. All three answers were right, but these cost time:

| what | change |
| --- | --- |
| The recipe for a new operation said that the engine needs no change, and omitted `Op::mutates`, four files and both protocol versions. | Rewritten. |
| One sentence covered the whole way from the library to the engine. Admission control and the start of the flush were missing, and the paths were not links. | Rewritten as five steps with links. |
| Two pages said that a takeover starts when the lease expires. It starts a second earlier. The design also ended it before the replay and the fencing. | Corrected. |
| "Acknowledged" meant both flushed by a copy and returned to the caller. | The second is now `returned`. |
| `Role` named both a copy's role and a call's relation to the page cache, and its variants explained nothing. | The second is now `PageCacheRole`. |
| "Barrier", "recall" and `GRACE` each had two meanings. `handle_kernel_call`, `AGREEMENT` and `COMPLAINT_AGE_MAX` misled. | Renamed. |
| Logged, unstable and leased writes were never compared. Permit, grant and admission were not defined. | Added to the glossary. |
| Nothing pointed to what drives an election. R4's exception and one sentence of the engine's opening were unclear. | Rewritten. |
| "Record", "session" and "group commit" each have a second sense, and "admit" has three. | Not renamed. The glossary lists the first three. |
| A new primary is loaded in `fetching.rs`, and R17 to R19 come before R15. | Not moved. Both now have a pointer. |
