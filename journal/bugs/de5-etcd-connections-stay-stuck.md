# DE5. After a cut from etcd, a takeover waited for TCP's backoff

Found by the independent test of assumptions at 1156deb3.

## How it showed

A cut of 50 s ended, and the first members of etcd stayed down. A takeover took up to 20 s.

## Cause

A read dropped its calls to the later members before they timed out. So their silence was never noted, and their connections were never replaced.

## Fix

A call that has begun runs to its end. An attempt to connect is also given up after 4 s.

## Test

Case DE5.
