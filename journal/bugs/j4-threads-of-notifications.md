# J4. The library missed the threads of `SIGEV_THREAD`

Found by a reading of the library's hooks.

## How it showed

No alarm ended a wait for a lock, in a process whose timer had started a thread.

## Cause

The C library starts such a thread without `pthread_create`. So the process passed for single-threaded, and waited with its signals held back. The other thread took them.

## Fix

The calls that can ask for such a thread count as starting one.

## Cost

None.

## Test

The case J4.
