# O4b. `keys revoke` succeeds while the revoked certificate can still write to etcd

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

Just after "All 3 nodes refuse every revoked certificate" and an exit code of 0, one request with that certificate
rewrote the map. What that write could destroy is the other half of O4.

## Cause

etcd 3.4.23 checks no permissions inside a nested transaction, so deleting the certificate's user does not stop it. Only
etcd's own list of revocations does. The command mentioned that list, but did not check it.

## Fix

The command asks each member of etcd. It issues a short-lived certificate without a user, and tries a nested write that
changes nothing. If the member denies that, deleting the users was enough. Otherwise it tries again with the serial
number of each revoked certificate, and the member must refuse every one. The command fails, and names the members,
until they all do. A member that is down counts as unconfirmed. `enroll` tries the same write, and warns if etcd allows
it.

The hole in etcd itself remains until its members are restarted with the list.

## Test

`a_revocation_succeeds_only_once_every_member_of_etcd_has_it` fails at 3d6dfa5. The case O4b passes.

## Cost

With etcd 3.4, every revocation needs etcd restarted with the list before `keys revoke` exits with 0. That includes
`--superseded` and `--remote node forget`. The command makes one connection to each member for each certificate that has
ever been revoked.

## Attack

A second review read the fix, and ran nothing. The command asks only the members whose URLs were given to `init`, and does not list etcd's members. So it can still succeed while
another member, or one behind a shared address, accepts the certificate. The command now lists the members, and also asks each that no given URL has led to, at the URL that it advertises.
The same test covers that. A member whose advertised URL cannot be reached counts as unconfirmed.
