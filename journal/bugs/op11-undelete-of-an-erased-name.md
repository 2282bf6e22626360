# OP11. `undelete` put an erased message back at the erased path

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

A message was delivered by `link` and `unlink`, and was then erased. `undelete` brought it back under the erased name.

## Cause

The file stays because the trash has its name in `tmp`, and `undelete` knew nothing of erasures.

## Fix

`undelete` asks the volume whether each name was erased after the removal. At first it counted the paths above too, which caused [AR2](ar2-undelete-skips-a-renamed-home.md). That relies on the path, and on the volume's record of its last 1,024 erasures. After a rename above the erased path, a file that stayed could still come back under the new path. That was [OP11b](bk2-erasure-of-a-shared-message.md).

## Cost

One more call for each name and each directory.

## Test

`undelete_does_not_bring_back_an_erased_name_of_a_file_that_stays`.
