# NL4. After a cut or a restart, Cyrus answered "550 User unknown"

The independent test of the clients and connectors found this at 1156deb3.

## How it showed

Sessions that had been silent during the fault then refused good addresses, and denied that folders existed, although `fail_stop` named Cyrus.

## Cause

Cyrus takes any error from `mailboxes.db` for an absent mailbox, and `fail_stop` applied only to `EIO`. After a cut, a file that had been replaced elsewhere gave `ESTALE`. After a restart, it gave `ENOTCONN`.

## Fix

The mount and the library also kill such a program in place of giving it `ESTALE` for an open file. They do not for a path, which the kernel looks up again. The restart was fixed with [MA4](ma4-workers-outlive-node.md).

## Cost

More workers are killed after a cut.

## Test

The cases NL4a to NL4c.
