# FH3. The handle of a live file gives `ESTALE`

## How it showed

332 of 450 opens of a directory's handle failed while another node moved an ancestor in a loop. So did an open while a volume above the directory was unreachable,
and one on a cut-off node that had not heard of the file's volume. And the handle of a removed file still opened for about 200 ms, if this kernel had its inode.

## Cause

The kernel finds a directory's path in three steps: its parent, a listing of that, and a lookup. It takes any disagreement among them, and any error but `ENOMEM`, for a removal.
We had thought that the last two could not be told from other calls. They can: only this search sends a lookup of `..`, and its thread then makes a fixed series of requests.

## Fix

- `fuse/src/path_searches.rs` follows that series, and shows the thread the directory in the parent of the first step. If the listing ends without it, a name is added.
- Every error after the first step becomes `ENOMEM`. A new daemon has not seen the search begin, so on `EIO` it looks at the caller's system call.
- A volume that the node does not know counts as gone only if the map has answered a read since the request.
- An open that directly follows attributes without links is refused, if its caller is in `open_by_handle_at`.

Giving `ENOMEM` for a move too would have been less code, but an NFS client reports that as an error. Keeping the directory from moving would need a lease on names.

## Test

`fuse/tests/mount/handles.rs` moves the ancestor, with and without a newcomer at its name, before each request in turn. It also begins an outage at each. The cases FH1 and FH3 run on real nodes.

## What the kernel leaves

- An `O_PATH` open of a cached inode sends no request, so it succeeds for a removed file, as on a local disk.
- `name_to_handle_at` sends none either, so it cannot be refused for a [substitute](f8-moved-directory-estale.md). Its handle holds only that node id, whose 64 bits have no room for a file's number (F8).
- If another thread gives the directory a path elsewhere during the search, and a third is in a rename, the kernel cannot move the dentry and gives up (F8-race).

## Attack

A second reviewer found two gaps in the first fix. It trusted the map's watch, which takes seconds to fail in a silent cut. And if two directories above swap places, the search meets a loop, which gave `ESTALE` in 2 of 100 opens.
That now gives `ENOMEM`, and the next try succeeds.
