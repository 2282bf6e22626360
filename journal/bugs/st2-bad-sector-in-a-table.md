# ST2. A bad sector at the end of a table stopped a node for good

Found by the independent test of storage at 1156deb3.

## How it showed

The node logged "cannot rebuild the index" every 2 s, or exited at each start.

## Cause

The spare copy was written over the table in one call. The kernel must read a page to write a part of it, so that call failed.

## Fix

The spare is written a page at a time. An unreadable last page is cut off first. An unreadable page that the spare only partly covers stays, and becomes a gap.

## Cost

None.

## Test

The cases ST2a and ST2b. The last kind of page has no test.
