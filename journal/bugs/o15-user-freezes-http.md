# O15. A local user freezes the HTTP server

Found by the review of 3d6dfa5, in its part on operation.

## How it showed

A user sent a lingering TCP socket to `events.sock`. `/healthz`, `/readyz`, `/metrics` and `/locate` then gave no answer
for as long as the user liked.

## Cause

Reading the message closed the socket that it carried, and that blocked the only HTTP thread. The node's other sockets
refused descriptors, but this one did not.

## Fix

`events.sock` refuses descriptors too. That needs Linux 6.16. On an older kernel any user could still stall the node in
this way, through any of its sockets, up to release 0.4.0. A node now refuses to start there.

On such a kernel the close happens in whichever thread reads the message, or closes a connection or a listener that holds it unread. So no thread that serves calls could touch a
user's socket, and the threads that did could all be used up. Closing those sockets to users would end the library for them without a word, so we refuse the kernel.

## Test

`nobody_can_make_the_node_wait_by_giving_it_a_descriptor_to_close` now includes this socket, and fails at 3d6dfa5. The
case O15 passes. `releases_are_compared_by_their_numbers` has the refusal.

## Cost

A server with Linux 6.9 to 6.15 needed a newer kernel, until [a later design](../linux-6.12.md).

## Attack

A second review reran the case and read the change, and found nothing.
