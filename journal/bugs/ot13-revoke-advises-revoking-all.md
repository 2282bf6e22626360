# OT13. After a restore of etcd, `keys revoke` advised revoking every node

An independent check restored etcd from before a change of the certificates and of `seal.key`, and ran `keys revoke` at once. It failed, and told the operator to revoke each healthy node.

## Cause

The nodes can put their entries back only once this command has restored their users. It did not wait for that, and gave a missing node the same advice as a forgotten one.

## Fix

It waits up to 10 s for missing entries, as it does for a node that has not heard yet. Only for a forgotten node does it name the command that revokes it.

## Cost

A node that has a valid certificate, and stays missing from the map, delays the command by those 10 s.

## Test

Case OT13.
