# RD7. A server failed calls for up to 10 s after its link had recovered

Found by an independent check of clients' records at 54397479.

## How it showed

A server's link lost 40% of its packets for 7 s, and then none. Calls on some volumes gave `EIO` for another 4 to 10 s, in 7 runs of 7.

## Cause

A connection ended after 300 ms without an acknowledgement, which is one retransmission. If the accepting end gave up in the greeting and its reset was lost too, the dialling end had nothing to send that would show it.
It waited the 10 s that it allows a paused peer.

## Fix

The dialling end has TCP's keepalives on until it has the peer's hello. A paused peer's kernel answers them, so it is still not dialled again.

A connection also lasts for 1 s without an acknowledgement, and retransmits at even intervals while few packets are in flight. That is five tries, so a lossy link keeps most of its connections.

## Cost

After a cut of 0.6 to 1 s, a connection with four or more packets in flight stays silent for up to 0.4 s longer than before. That is from TCP's intervals, and was not measured.

## What remains

RD6. At a loss of 25%, 8 deliveries of 3,239 still failed in one run, where 14 to 264 had. All were in the last volume to be handed over, 10 s into the fault.

## Test

The case RD7.

An independent check under load saw no connection lost on a starved host, or when a round trip jumped to 240 ms. No call failed at a loss of 5%, or on the other servers in cuts of 0.3 to 1.4 s.
