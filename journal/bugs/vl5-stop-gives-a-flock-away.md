# VL5. A stop or a kill in a repeated `flock` gave the lock away

Found by the independent test of the clients at 20302243. Release 0.4 has it too.

## How it showed

Under the library, a holder called `flock` again, to repeat or downgrade its lock, and got `SIGSTOP` in that call. Another machine got the lock, and the holder later overwrote its synced update.
A child that was killed in such a call did the same to its parent.

## Cause

The node takes back a lock that it has granted to a stopped or ended waiter, by an unlock. For `flock` it did not ask whether that unlock would take more than the wait had got.

## Fix

It takes nothing back if the owner may have had a lock already, as for `fcntl`. Nor does it for a real descriptor, through which another process can get the same lock during the wait.
The library now waits for a real descriptor's `flock` in the kernel, where a stop ends the wait.

## Cost

A lazy descriptor's wait to upgrade its lock is granted even if its process is stopped (V25g). So is a real descriptor's wait under an older library.

A real descriptor's contended `flock` is now refused once before it waits. With six processes on three nodes, such a lock passed on at 54% and 57% of a lazy descriptor's rate,
where it had reached 97% and 104% (XF4, from the independent test of this fix, on a busy machine). We keep that cost, since the old way lost data.

## Test

Cases VL5a, VL5b and VL5c, which failed before the fix.
