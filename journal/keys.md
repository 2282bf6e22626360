# Revoking keys, and rotating the authority

**Problem.** After node 3 was enrolled again, its old files still read private mail. `node forget` only changed the
map, and all nodes had the same etcd key, so the thief could change it back. The authority could not be replaced, and a
renewal restarted the daemon, which fences every process that holds a lock.

**Options.** The revocations could be copied to each server as a file, passed from peer to peer, or carried by the map.
Short-lived certificates would need no list. For etcd, each node could have a password, or a certificate.

**Decision.** The authority signs an X.509 CRL, and the map carries it. A node adopts only a later list that keeps every
revocation, stores it, and writes it back if the map shows less. A node's certificate is also its credential for etcd,
with one etcd user for each certificate. The authority's own certificate changes only through a file and `keys reload`.

None of the rejected options was built, so there are no measurements of them.

## Carrying the list

| option | why not |
| --- | --- |
| Only a file on each server | It is the least code. But some of 1,200 servers are always down, and each would return trusting the thief. It remains as the fallback for when etcd does not work. |
| From peer to peer | A node that returns cannot know that it has the latest list, since the first peer that it hears may be the thief. It also needs a new message. |
| Certificates that last hours | The authority's key would have to be on line, and its outage would stop the cluster. |
| A signed list of the valid keys | Every enrollment would have to reach every node before the new one could connect. |

A starting node must read the map before it votes anyway (R13). So it costs little to drop all messages from peers until
the list has been read. We drop the messages instead of refusing the connections, because refused peers would repeat
their handshakes every 20 ms for as long as etcd was down.

The list has its own key, and is not an `Entry`. A forged entry that cannot be decoded ends the watch, while a forged list
is only ignored. A node whose watch has failed reads the list directly, so spoiling the other entries does not hide it.

We expected to use the CRL support in rustls. It checks a list only during a handshake, and only against certificates of the
key that signed it. We also need to verify a list before storing it, and to check open connections. So x509-parser verifies
the signature, and we look the serial number up. That crate also replaced our own reading of a certificate's expiry.

At first a higher number was enough to replace a list. But an authority that is restored from an old backup would then take
revocations back. Now a list must also contain the one before it. The price is that it never shrinks.

## The authority is not in the list

A signed list could also name the next authority, and a rotation would then be one command. But the main reason to rotate
is that the key was stolen, and then the thief could sign such a list too. Root on the server is the only other
thing that a node trusts. So a rotation copies `ca.pem` twice, and the commands refuse the steps that would cut a node off.

## etcd's users

Passwords would have needed no change to etcd's trusted authorities. But a password login goes through bcrypt and
Raft, and its token expires after five idle minutes. A node talks to etcd mainly during a takeover, so that is when it
would have had to log in. A certificate's common name needs no login, and a node then has only one secret.

We guessed that deleting the user would shut a certificate out. With etcd 3.4.23, it does stop reads, writes, new watches,
snapshots and changes of members. But a certificate without a user could still list the members, grant leases, compact the
history, and raise the `NOSPACE` alarm, which stopped all writes. etcd's `--client-crl-file` refuses such a certificate
during the handshake. That is why the list is a real CRL, and why the guide gives it to etcd too.

etcd trusts any certificate fully until its authentication is turned on, and nothing would look wrong. So `enroll` tries each
new certificate before it adds the user, and stops if etcd lets it in.

## Enrolling again

Operators expect `enroll` to end the old files. A renewal without downtime needs both certificates to be valid for a
while. So plain `enroll` revokes, and is refused while the node is running. `--renew` leaves the old certificate valid
until `keys revoke --superseded` finds the node using the new one.

## The tests

`crates/cli/tests/operating/keys.rs` runs real nodes against three members of etcd. In its rotation, each of three nodes
appends, syncs and reads back through another node, while it holds a lock. One run on a busy machine made 2,467 such rounds
through nine reloads and six restarts of etcd's members. No call failed, and the slowest round took 173 ms.

To see that the tests can fail, we switched off six things in turn, and a test failed each time: closing open connections,
refusing new ones, storing the list, writing it back, reading it while the watch is broken, and deleting etcd's users.

## A revocation without a restart of etcd

Retiring a server took a restart of every member of etcd, since 3.4 lets a certificate without a user write inside a nested transaction.
We had assumed that etcd reads its `--client-crl-file` only as it starts. It reads it at each handshake. But a connection that is already open keeps writing, so copying the file is not enough.

| option | verdict |
| --- | --- |
| Let `node forget` succeed once the user is deleted | The node keeps its access. |
| Have the forgotten node destroy its key | A dead server cannot, and a stolen one will not. |
| Passwords in place of certificates | Each takeover would begin with a login. |
| **Copy the list, and end the members' client connections with `ss --kill`** | Chosen. No member stops, and the nodes reconnect. |

`ss` can fail silently, so `examples/etcd/disconnect.sh` compares the connections before and after, and restarts etcd if one is left.
`keys revoke` can only see that new connections are refused. So it also succeeds if the file was copied without that script, as it always did.
