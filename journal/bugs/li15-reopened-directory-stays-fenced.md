# LI15. A fenced process could not sync a directory that it had opened again

The independent test of the client found this at 1156deb3.

## How it showed

A process was told of a loss, and opened a directory again under the same number. Its child still had the old descriptor. Every `fsync` gave `EIO`.

## Cause

The library kept the number's old id. The node refuses such an id after a close, but the kernel reports no close of a directory that is still shared.

## Fix

The library clears the id whenever a number is closed or given out. That costs nothing.

## Test

Case LI15, which was an expected failure.
