# RD2 and RD3. Between distant sites, a stop or a takeover failed calls

Found by an independent check of 54397479. RD3 is still open for renames.

## How it showed

At a round trip of 240 ms, a planned stop failed appends on the other servers. A takeover failed an `open` or a `rename` there.

## Cause

A stopping node left 100 ms after its successor's claim, before that had heard of its callbacks. So all writes waited a term for them (RD2).
A step that followed a takeover was given only 250 ms, which is less than its round trips take (RD3).

## Fix

The node stays until the successor has its callbacks, for up to 1.5 s. While a peer is far, each step gets three round trips more, and two round trips of its wait are not passed on to the next.
No `open` then failed in case RD3. But renames queue for the mount's one lock for almost 5 s without any fault, and the mount still abandons the one that meets the takeover.

## Test

Cases RD2 and RD3.

## Cost

Between distant sites a stop or a reload takes up to 1.5 s longer. A call that meets two faults there can take some round trips over the 5 s.
