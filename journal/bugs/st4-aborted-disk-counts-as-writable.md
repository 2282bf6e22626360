# ST4. A slow disk that ext4 had made read-only counted as writable

Found by the independent test of storage at 1156deb3.

## How it showed

After a failed write, ext4 refused all changes. `disk drain` never returned, and a new copy was sent to that disk again and again.

## Cause

The disk's process looked only at the mount's flags. After such an error, Linux still shows the mount as writable.

## Fix

`EROFS` from any call on a writable mount marks the disk as read-only, until its process ends. So the node notices at its first attempt to write there, and again after each restart.

## Test

Cases ST4a and ST4b.
