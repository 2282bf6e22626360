# CM4. `finalize` succeeded while every node ran the old release

Found by the independent test of the operator's tools at 1156deb3.

## How it showed

The new package was installed, and no node was reloaded. `finalize` exited with 0, and left the old version.

## Cause

The command aimed at the newest version that any node knew.

## Fix

It aims at least at its own newest version.

## Cost

To finalize an earlier release, the operator needs that release's program.

## Test

Case CM4.
