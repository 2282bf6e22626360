# Erasing a user

> - **Problem.** After `rm -r`, a user's mail stayed in the trash, in segments and tables that were not worth
>   cleaning, and in every backup that shared a pack with live mail. Nothing bounded that, and a restore brought it back.
> - **Options.** A key for each user; finding and overwriting the user's bytes; or letting all dead bytes expire.
> - **Decision.** All dead bytes expire, once the volume's own stream records an erasure.
> - **Its numbers.** 36 days on the nodes, and 59 in backups with the default rules. Both are derived, and not measured.

## The options

Only the chosen ones and the full backup were built.

| question | option | outcome |
| --- | --- | --- |
| Which bytes? | Encrypt each user's files, and destroy the key. | A file system has no users' trees, only names. Files move and are linked between them. |
| | Overwrite the files, and then remove them. | Segments and packs are append-only, and mail that was expunged earlier has no row that says where it lay. |
| | Rewrite whatever has garbage. | Chosen. One round serves every erasure before it. |
| Who is told? | The command orders each node. | A node that is down, or has not digested the removal, misses it. |
| | A metadata entry in the volume. | Chosen. A copy or a snapshot that has the entry has the deletions too, so no two clocks are compared. |
| The trash | Empty it. | Every other user of the volume would lose their undo, and the next backup its moved files. |
| | Free single files, and leave the log alone. | Chosen. The purge already passes over a file that is gone. |
| The backups | Rewrite the old ones. | Objects are immutable, and `prune` needs no lock because of that. |
| | A full backup for each erasure. | A volume of 20,000 users may have one a day, which would multiply the repository by 30. |
| | A full backup once the last is 28 days old. | Built first. It doubles the repository, and takes a day for a terabyte on a slow disk. |
| | Replace only the packs that hold the erased files. | No row says which packs hold the mail that the user expunged earlier. |
| | A *purge* once in 28 days: a new index, which shares only the packs that have no dead byte. | Chosen. One backup replaces them all, so `--status` stays exact. |
| A restore | Refuse the path for ever. | The next user at that path would have no backups. |
| | Hide it in the backups that lack the entry. | Chosen. It is hidden in the index, so the search for moved files cannot find it either. |

## Holes that reading found

- A round could begin before the deletions were durable. After a crash it would have gone on while the journal wrote the mail again, and then reported success. It now begins with a checkpoint.
- A removed file that is still open goes into the next backup, and dies after the round. So the command waits for its files to be closed before it records anything.
- The first backup after an erasure still has the log of its removals. A restore would have put shared mail under the user's name in `EMBERFS-MAYBE-MOVED`, and called the backup damaged for lacking the rest.
- If another user has removed a link to the same message, the trash keeps the file for whichever removal came last. Freeing it would have cost that user's undo, so it stays.
- A purge goes by its parent's counts of live bytes. If the erasure came after the parent, its packs would look wholly in use. So a purge answers only for the erasures that its parent has.

## A wrong guess

The command first said that a journal loses the mail once its node has written `journal_mb` more. The test wrote 40 MiB through journals of 32 MiB, and still found lines of the mail in two of three.
Each batch starts on a fresh page, and the rest of the page before kept its old bytes (O19). So did the padding of each entry to 64 bytes.
Both are now zeroed. That copies half a page on average, into a page that is flushed anyway, and adds no I/O. The test searches the journals again.

## What remains

- The change log is trimmed only by later records, so it has no bound in time, and the command says that. The journal [has had one since](bugs/w24-erased-mail-in-the-journal.md).
- A purge also replaces the packs in which other users have expunged mail. If those are spread evenly over old mail, it comes close to a full backup. We have no real trace to say.
- A new copy of a volume that has ever had an erasure costs its node a round, although only seeded packs can bring it dead bytes.
- A node that gave up its copy before the erasure never hears of it.
