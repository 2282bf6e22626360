# MA5a. Dovecot's `subscriptions.lock` outlived its server

The independent test of mail servers found this at 1156deb3.

## How it showed

A server lost power while a worker held that file. `SUBSCRIBE` on another server waited for 35 s.

## Cause

The name was not among the default `lock_files`.

## Fix

It is now. `status --cluster` of any release reports nodes whose lists differ, so a node leaves this name out of the summary that is compared.
A node of 0.4 whose operator had listed the name shows as different until it is upgraded.

## Test

Case MA5a, which was an expected failure, and `the_default_lock_files_compare_equal_to_those_of_release_0_4`.
