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

## How much code there is

The target was less code, and **the product grew by 48%**. These are lines of Rust, with comments and blank lines.
`scripts/lines 36a99df edba9be` counts them.

| | 36a99df | edba9be | growth |
| --- | ---: | ---: | ---: |
| the product: `crates/`, without tests or examples | 42,848 | 63,391 | 20,543 |
| the test rig: `testing/`, without its own tests | 14,144 | 17,425 | 3,281 |
| examples | 1,498 | 1,533 | 35 |
| tests: `tests/` directories and `#[cfg(test)]` modules | 18,609 | 25,852 | 7,243 |

At 36a99df the rig was under `crates/`, and it is counted as the rig at both commits. An earlier figure of 43,800 for
the product included the dev cluster's 959 lines, which have since moved to `testing/`. Without comments and blank
lines the product went from 32,585 to 48,150, which is also 48%.

`scripts/lines --log 36a99df..edba9be` gives what each commit added. We assigned each commit to one row by its subject.

| feature | lines | largest commits |
| --- | ---: | --- |
| Backup and restore | 5,040 | 058af47, 9950f81 |
| Repair by the block, sick disks, and refusing to restart a volume empty | 2,927 | e8afe7b, 354437a, 7d3b3e6 |
| Lazy descriptors, net of the pre-opened ones that they replaced | 2,537 | 4e07184 |
| Shards | 1,994 | d68762d, c34905c |
| The cache in the process | 1,724 | cb7a80c, 280e2e2 |
| Readability: splitting objects, longer names and rewritten comments | 1,595 | b83b3be, d898f95, a8a0ecb, 3b87332 |
| The cluster's status, the audit log, causes of `EIO` and `--remote` | 1,300 | e518382, 8ae50d5 |
| Revoking certificates and rotating the authority | 1,227 | bd54760 |
| Quotas, extended attributes and `SEEK_HOLE` | 722 | d7fa4e1, 5dc9d4b |
| Rolling upgrades | 670 | 6fd908c, 48d651c |
| Smaller fixes and settings | 807 | 78a327f, 39a634f |

### Looking for lines to remove

The features were written in parallel, so we expected to find the same things written several times. One review read
most of the product, and ran a clone detector and a search for dead code across crates. The links, the map's backends,
and parts of replication and backup were not read.

**The cleanup did not make the product smaller.** Its 18 commits, 8237abd to 1436bdf and 89d71bd, add 11 lines in all.

- What had been written twice now exists once: the parser of the mount table, the clock, reading a socket's peer,
  receiving a descriptor, checksummed bytes, the compare-and-swap loop of the commands, and a listing's dot entries.
  Each was so short that the shared function and its comment are about as long as the copies were.
- Two paths and three methods that only tests used are gone. The tests of the mount's replies and of reading a file
  now go through the code that ships.
- Nearly all the clones that the detector found are in tests, or are boilerplate. No file of the product has more than 700 lines.
- About 640 lines under `crates/` serve only tests and the simulator: the store's `memory.rs` and `worker.rs`, and the
  journal's `sim.rs` and `faults.rs`. They stayed, because those crates' own tests use them, and some need private items.

A second search compared the commands, the settings and the optimizations with the requirements and with this journal's
figures. It found three unused dependencies, and one optimization whose gain was never measured: preloading the index at a
start ([cold-mailboxes.md](cold-mailboxes.md#staying-in-memory)). Those 50 lines stayed, because they also report damage to the index early.

So a much smaller product would have to do without some of the features above.
