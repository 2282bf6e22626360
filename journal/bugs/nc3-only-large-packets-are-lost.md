# NC3. Volumes stopped if a link dropped only large packets

Found by the independent test of the core and its disks at 1156deb3.

## How it showed

With jumbo frames, one server's link began to drop full-sized packets silently. The server kept its leases. Every delivery to its volumes failed, and so did reads of a file whose write lease it held.

## Cause

The first large message ended the data connection after 300 ms. The next connection carried a small probe and its answer, before it met a large message and ended too.
A primary gives up its lease only after 600 ms without an answer, so it never did. Renewals of sessions got through in the same way.

## Fix

Each end follows its hello with 9,216 bytes of padding. TCP delivers in order, so no message can pass on a connection that has not carried a full packet in its direction.
The heartbeats' connection never has a large message, so it is padded every 5 s. The link is then down for every purpose, and the rules for a cut apply.

Another design had the primary stop renewing with a replica whose log does not advance. That needs a second rule for sessions, and cannot tell such a link from a slow one.

## Cost

9 KB in each direction for each connection that opens, and under 2 KB a second for each peer.

## What remains

Padding came with protocol version 5, so the bug stays until `finalize`. A path that drops only packets of over 9,216 bytes is not noticed.

## Test

The cases NC3a and NC3b, and `padding_is_skipped_however_it_is_split`.
