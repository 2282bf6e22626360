# Backups trusted the store's listings

## How it showed

A reading of the S3 client found three ways in which a listing is incomplete and yet succeeds. In a directory, a file whose `stat` fails is left out.
In S3, a reply of `200 OK` with an error in its body is an empty listing, and a store with only version 1 of ListObjects gives one page.
With those faults injected, `prune` deleted the data of every backup of a volume and exited with 0, and a restore used an older backup without a warning.
One second of `503 SlowDown` also ended 12 of 12 restores.

## Cause

Each question about what exists was answered by a listing: which volumes, which backups, which locks, which objects.

## Options

| option | why not |
| --- | --- |
| Check the reply's XML, and test the paging in `init`. | It mends the three known faults, and not a listing that is merely stale. |
| Before a deletion, ask by name for each manifest that a receipt or an object points to. | The receipts and objects come from listings too, and a restore is not helped. `prune` does this as well, for repositories of release 0.3. |
| Keep a numbered log of backups, written with `If-None-Match`. | It has no race, but it would shut out every store without conditional writes, which release 0.3 accepted. |
| Keep catalogs under fixed names, and ask by name wherever they and a listing disagree. | Chosen. |

A backup enters itself after it has written its lock and before it uploads anything, so a `prune` that can see one of its objects can find the lock.
An entry only says that an object may exist. So `prune` never writes a catalog, and a damaged catalog cannot invent a backup.
Catalogs are not encrypted: an object's key is derived from its name, and rewriting one name would repeat a nonce. They hold only parts of names.

Directories are now walked by our own code, which fails on any error but `ENOENT`. On NFS the listing and the catalog would tend to fail together.

Requests are repeated for five minutes. That would make a mistyped endpoint hang for as long, so the read of `config` gets eight seconds.

## What failed

The first version took each line of the catalog of volumes for a prefix. The test that fills every object with noise then ended a restore with an error about an impossible file name. Lines are now checked.

## Tests

`no_listing_costs_a_backup_or_hides_one` takes backups, prunes and plans restores while every listing is empty, or is at random stale and partial.
Two tests beside it hide a running backup's lock, and a manifest that is in no catalog. `a_read_outlasts_a_store_that_asks_it_to_slow_down` answers 503 seven times.

## Cost

A backup writes one more small object, and reads the catalog of volumes twice, which has about 60 bytes for each volume. Each look at a volume's backups takes three more small requests.
A command about many volumes lists each by itself, 16 at a time.

## What remains

Two backups that write one catalog at the same moment can undo each other's entries. Each enters itself again when it commits, along with all that is listed.
So harm needs that race and a wrong listing together, before the volume's next backup. Backups by release 0.3 are in no catalog until the volume's next backup by this one.

## Without conditional writes (J2)

Catalogs are now written conditionally, so the race needs `AWS_CONDITIONAL_PUT=disabled`. The manual allows that only for a store with exact listings, and every reader adds the listing to the catalog.
`with_exact_listings_a_catalog_that_a_stalled_writer_has_set_back_costs_nothing` shows that an undone entry then hides nothing.
With neither, we see no fix: a stalled writer can overwrite any object with a known name, and only a listing finds any other.
