# RT7. On a narrow link, `disk replace` fetched the same bytes for ever

Found by the independent test of the operator's tools at a3776512.

## How it showed

At 10 Mbit/s, a node was sent 62 MB in 50 s, and repaired none of its 15 MB.

## Cause

A patch has up to 4 MiB, and had to arrive within 2 s. A late one was dropped, and the next request queued behind it.

## Fix

Each large patch that comes late doubles an allowance for transit, up to 16 s, until the repair ends. Smaller requests would be gentler on the link, but a source's refusal of a part would then pass for a refusal of all.

## Cost

Digestion of that copy pauses for longer, though never so long that the journal fills. Below about 2 Mbit/s a full patch still comes too late.

## Test

Case RT7.
