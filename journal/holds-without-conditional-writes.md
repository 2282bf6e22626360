# Holds in a store without conditional writes

## The problem

All holds were one object, changed by a conditional write. With `AWS_CONDITIONAL_PUT=disabled`, or in a store that ignores `If-Match`, each writer believed that it had won.
Of eight holds that were added at once, one or two stayed, and `erase` destroyed the other users.

## The options

| option | verdict |
| --- | --- |
| Refuse `hold` without conditional writes | Takes holds from stores that the manual supports. A store that ignores the condition needs a probe, and a gateway can change after that. |
| Read the object back after writing it | A rival's write can arrive after any read. |
| A lock, made of a listing and a time limit | A delayed write outlives the lock. Without a limit, a killed command blocks all holds. |
| An object for each hold, and no list | Release 0.6 would prune what is held. A wrong listing would lose a hold, and stores with conditional writes may have those. |
| Both, and a removal deletes the hold's object | A late write of the list brings a removed hold back. |
| Both, and a removal adds an object that ends the hold | Chosen. It is an observed-remove set: a hold counts if either place has it, unless its end exists. |

The first version looked for an end only in the listing. A path that was held again within one second, or beside a listing that lacked the end, then got a record that had already ended. So `hold add` asks for the end by name.

The records need no protocol version. They hold the type that the list has, 0.6 never lists them, and the last writer leaves the list complete. A command without a cluster could not know the version anyway.

## The other writes

| object | without the condition |
| --- | --- |
| `config` | A second salt made backups unreadable. `init` now [claims the place first](bugs/pc3-two-inits.md). A claim that never expires suits it, since an operator is present. |
| `owner`, `clusters/NAME` | Of two first writers the later wins. Both are read back, and a backup checks the owner again before its manifest, so the loser fails. A takeover is meant to replace the object. |
| catalogs | A line can be lost. The manual demands exact listings of such a store, and those have every object. The loss of a `done/` line costs only the report of a backup that has lost both its manifest and its receipt. |
| `checks/VOLUME` | A finding can be lost. Its object then counts as it did before, until the check reads it again. |
| manifests, packs, locks, receipts, erasures | Each name has one writer and one content. |

## The cost

Each read of the holds takes a listing and one or two more reads. A removed hold leaves two small objects for good.

## Attack

An independent check had this release and the real 0.6 share a repository, in a directory and in S3, and a cluster at version 5.
Each listed the other's holds, refused `erase` and `volume remove` for them, and kept their backups. But this release [could ignore a hold that 0.6 had added again](bugs/ha1-hold-added-again-by-0-6.md), which has been fixed.

A removal by 0.6 leaves this release's record in force, and the next change puts the hold back in the list. That errs on the safe side, and the changelog says so. A lost write of the list looks the same, so it cannot count as a removal.
