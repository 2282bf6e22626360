# DF4. A process that defers was killed for a close, long after its error

## How it showed

A job under `emberfs exec --defer` lost a write, got `EIO`, and went on by `exec` once the cluster was healthy. The new program saved a file, and was killed before it could say so. Nothing of that file had been lost.

## Cause

A fenced process cannot pay a debt, so it must take on none. Its library stops deferring at the first `EIO`, but an `exec` forgets that. The node knows, and defers no link or rename for such a process.
A close, however, is deferred by the library without asking.

## Fix

When a fenced process opens a file for writing, the node sets a word in its process log, and the library defers nothing more on that channel. Every file that it could close with a debt has been opened in that way.

We did not pass the state on in the environment, since a program can replace that at its `exec`.

## Test

Case DF4 now closes a file and reports it, before its rename. The job was killed there before the fix.
