# PR6. A crowd that had lost its locks made other processes' calls fail

The independent stress test found this at 1156deb3.

## How it showed

A crash took the shared `flock`s of 600 processes. Thirty others had the file open without a lock, and each got `EIO` for its next call.

## Cause

All 630 needed a prober, which is a new process, and those of one user ran in turn. The thirty timed out in that queue.

## Fix

Processes that are known to have lost a lock queue apart from the rest. The crowd itself is inspected no faster.

## Test

Case PR6, which was an expected failure.
