# TT2. The migration copied a folder such as "Most Recent" into the inbox

Found by the independent test of the operator's tools at 447e5fa2.

## How it showed

`finish_user` took all of that folder's messages for late mail.

## Cause

The pattern that drops the flag `\Recent` from the list of moved mail also matched the folder's name.

## Fix

It matches only the flag, and only in the last column.

## Cost

None.

## Test

Case TT2.
