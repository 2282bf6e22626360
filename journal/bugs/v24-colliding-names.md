# V24. A listing skipped a name whose cookie was that of the one before

Found by an independent review.

## How it showed

The names `nhamagkdebljdhed` and `ocnphdhdkibgohca` have the same cookie, and took under two minutes to find. In a directory of 513 names, `ls` showed 512 on every machine.
So whoever could choose names could hide a file from `tar` and `rsync`.

## Cause

A cookie is an unkeyed hash of 63 bits, and a listing goes on strictly after a cookie. A page could end between two names that share one: in the shared area, in the volume,
in the reply to the kernel or the library, or in the program's buffer.

Backups and `fsck` were not affected. A backup goes on after a whole name, and `fsck` scans a directory's rows in one pass.

## Fix

The shared area and the volume let a page exceed its limit, by up to 64 names, to finish those that share its last cookie.

We cannot tell where the program's buffer will end. So a reply to the kernel or the library ends before such names, unless it begins with them. They then come first in a call of `getdents64`,
and any buffer that can hold them gets them all. No format changes, and directories that already have such names are listed in full.

## Test

`no_page_ends_between_names_that_share_a_cookie`, in `emberfs-fs`, puts each name in the shared area or the tail, and tries every limit up to 35.
Case V24a extends the review's script to the library, and to buffers of 100 bytes, 2 KiB and 32 KiB. Both failed before the fix.

## Cost

A page reads one more row from the shared area. Such names cost a listing one more call.

## What remains

Both names still have one position. A program misses the second if it seeks to that position, which case V24b shows, or if its buffer cannot hold all the names that share a cookie. Two need at most 560 bytes.
A position has no bit to spare, so the cure would be to refuse the second name. We did not try that. It would add a range scan to every new name, and such a directory could no longer be restored from a backup.

## Attack

An independent review made and removed random names of up to about 250 bytes, and the two that collide, until the directory had about 2,500. Each of 4,278 listings was exact,
on two nodes, with and without the library, and `rm -r` then removed the directory. Three or more names with one cookie were not tried.

## An offset for each name

A keyed hash would mend only new volumes. Instead, the mount and the library now give the earlier of two colliding names the offset just below
their cookie (`with_dots`). A listing that goes on from there asks for greater cookies, gets both names, and drops the one that it has passed.
Nothing stored or sent changes, and case V24b passes. If the later name is removed while a reader stands between the two, the earlier is listed twice.

## An offset that no removal changes

That repetition had one cause: what an offset meant depended on which other names existed. We had judged it incurable, because 63 bits cannot also say whether the other name is still there.
They need not. Whether a reader has passed a name now depends only on its offset and that name. Within 16,384 below the name's cookie, a second hash of the two decides.
The node searches that range for an offset which has passed exactly the names so far (`types/src/offsets.rs`). A name without neighbours keeps its cookie.

| option | verdict |
| --- | --- |
| Remember the displaced names that each reader was given. | A restart forgets them, and the mount and the library would have to share them. |
| Put a tag of the name into the offset. | Another name can be chosen to have that offset as its cookie, which would hide a file. |
| Search for an offset that separates the names. | Chosen. For `k` names with one cookie, one offset in 2^k does. |

Ten or more such names may find none, and then share an offset, as all did at first. Finding ten costs about 2^46 hashes. A primary of 0.3 may end a page just before a near name, which can then be missed.
A seeded test removes each of six crowded names at each moment of a listing.
