# From empty servers to moved mail

**Problem.** The guides created twelve volumes and then put all mail in one, `init` failed as printed, and nothing
said how to move existing mail in.
**Decision.** One path, in which a digit of the user's MD5 picks the volume. A test executes the guides' own lines.
Remote administration goes through ssh. A user is paused for the last pass of a move.
**Number.** Without that pause, `doveadm sync` stored 2 of about 100 messages twice.

## Testing the text

The old guide was tested by a Rust program that did similar things, and so the two had drifted apart.
`crates/cli/tests/operating/guides.sh` extracts the indented lines of each section and evaluates them. Each server is
a set of namespaces, so the printed paths, ports and addresses need no rewriting. The price is that ssh, scp and
systemctl are stand-ins, and that the test needs root.

## Administration without a mount

| option | why not, or why |
| --- | --- |
| An administrator's certificate, and an administrative protocol on port 7400 | It is a second way into every node, with a key that cannot be revoked yet. `volume create`, `remove` and `fsck` also use the mount, and would need remote forms of those calls. Not built. |
| A node without copies on the administrator's machine | It gives that machine all the mail. Not built. |
| `emberfs --remote DIR`, which finds a live node in the map and runs the command there through ssh | Chosen. It is 60 lines, and covers every command, including later ones. |

Every node can write to the map, so the command checks that an address is a host name before it gives it to ssh.

## Moving a live mailbox

The first procedure had no pause: sync, switch the user, and sync again in both directions. With a delivery every
50 ms, both sides gave the same UIDs to different messages. The second pass renumbered them while more mail arrived,
logged "Expunged message reappeared", and left two messages duplicated. That could have been a fault in emberfs,
so we ran it four times with the new store on tmpfs and no library. One run logged the same line and left a duplicate.

The guide now points the user at a closed port during the second pass, so that senders retry. Only one side changes
at a time, and the two listings must be equal before the switch.

The guide first sent every user to `mail1`, through the mount. `scripts/moving-in` showed that this moves 74 messages a second
where that node is not the primary, against 530 on the primary with the library. So `sync_user` now looks the primary up.

## How fast mail moves in

| messages of 20 KB a second, into | one user at a time | eight at a time |
| --- | --- | --- |
| the volume's primary, with the library | 530 (10 MB/s) | 2,069 (41 MB/s) |
| another node, through the mount | 74 | 414 |
| a local disk, for comparison | 839 | 3,926 |

These are single runs of `scripts/moving-in`, into one volume, with everything on one disk and 16 processors, and a pipe in place of ssh.

## The guides under real systemd

We followed the guides by hand with the package, in six Debian 12 containers with systemd, OpenSSH, three members of etcd with TLS,
and an S3 server. That covered the setup, a fourth server, scheduled backups, a move, renewal, revocation, rotation, an upgrade with
a rollback, and a restore into a new cluster of the same name. Of about 1,800 deliveries meanwhile, one got a temporary error, when its
node was revoked. The restored files had the same checksums. A reboot was not tried.

The one serious fault was that only the systemd unit read `backup.env`, so the runbook's restore failed in a shell on a server.
The node and the commands now both read that file themselves.

## Dovecot 2.4

Running Debian 13's 2.4.1 found three mistakes in a configuration that had been written without running it. `md5` gives
bytes, so `substr(0, 1)` picked two hexadecimal digits until `hexlify` came first. A Lua passdb may return a table of
fields only with `PASSDB_RESULT_OK`, so the script sets `noauthenticate`, and the test checks that a wrong password is
still refused. An unprivileged LMTP needs access to the `anvil` socket.
