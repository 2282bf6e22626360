# SE8. One user could fill a node's table of processes

Found by the independent test of permissions and quotas at 1156deb3, as a lead.

## How it showed

By the code, a user with 65,536 processes gave everybody else `ENFILE`.

## Cause

The table had no shares.

## Fix

Once it is half full, a new process is charged to its real user, who may have seven of those for each free place.

## Cost

One user gets 61,440 places. Beyond 32,768, each new process costs a reading of `/proc`.

## Test

`one_user_cannot_fill_the_table`.
