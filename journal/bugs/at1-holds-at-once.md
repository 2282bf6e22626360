# AT1, BU1. Holds that were added at once were lost

Found by an independent check. In a store that lacks or ignores conditional writes, eight `hold add` all succeeded, and `erase` then destroyed six or seven of those users.

All holds were one object, and a plain write passed for a swap. Each hold now has [an object of its own](../holds-without-conditional-writes.md) too, which has the options and the cost.

The cases are AT1a and AT1b. `io/backup/src/holds/tests.rs` has late writes and wrong listings. The rig's S3 now honours `If-Match`.
