# O2. One node's files can read any of root's files on every server

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

Node 4 sent node 1 a backup order whose variables named a token file and a server. Node 1 sent its private key to that
server, and the thief used it after node 4 had been revoked.

## Cause

A node passed every `AWS_*` variable of an order to the S3 client. Some make the client read a local file and send it
away. With none, it would use the server's own instance role.

## Fix

A node accepts an order for S3 only if it has an explicit access key, and if every variable that the client would obey
is on a list of harmless ones. The list includes `AWS_ENDPOINT_URL_S3` and the settings for server-side encryption. Any
other setting fails the order by name, so none is dropped silently. Names are compared as the client parses them, so
another spelling does not pass. `backup run` makes the same check before it sends the order.

## Test

`an_order_can_use_neither_the_files_nor_the_role_of_the_node_that_takes_it` fails at 3d6dfa5. The case O2 passes.

## Cost

`backup run --repo s3://...` needs an access key. A site that uses roles configures `[backup]` on its nodes, and leaves
out `--repo`.

## Attack

A second review reran the case, and found by reading no other spelling that passes the list, and no way to read a
file. An order can still name any directory as its repository, or any URL. `SECURITY.md` says so.
