# Execute at once, and hold the answer

> - **Problem.** No caller may see data that could still be lost, yet most of Dovecot's reads are of
>   files with unsynced writes.
> - **Options.** Delay the call until the file is clean, keep a committed and an uncommitted state,
>   or execute at once and delay the reply.
> - **Decision.** The primary executes each call at once, and holds the reply until the records that
>   it depends on are committed. A read waits for at most one commit. The options were compared on
>   paper.

**Problem.** Nobody may be shown what could still be lost (R5). With Dovecot's default settings, 40
to 75% of reads are of a file that holds another process's unsynced write, so this is on the hot
path. And 300 appenders to one file must share a commit rather than queue for one each.

**Options.** These were compared on paper, and only the last was built.

1. *Park the call* until the file is clean, then execute it. Simple, but a file that is written
   without pause is never clean, so its readers starve unless writers are stopped for them.
2. *Keep two states*, the committed one for readers and the newest for writers. Reads never wait,
   but a process no longer reads its own write, which POSIX requires.
3. *Execute against the newest state, and hold the answer* until the greatest index that it reveals
   is committed.

**Choice: 3.** A read waits for at most one commit, which is already under way, since every record
ships at once. Nothing is locked meanwhile, so a hot file needs no special path: each appender's
record joins the batch in flight. The volume lease is checked when the call is executed, which is
after it began (R10), and need not be checked again when the answer leaves.

If the primary is deposed, held answers are simply dropped, and each route sends its calls again.

## Who may hear of a change before it is committed

A process on the primary's own machine may: that is what makes `write` cheap. A process elsewhere
hears once the change is committed, unless its node holds the write lease.

The starting design gave every writer a session in the stream, with its last sequence number, and
gave FUSE callers a log of their payloads. We kept neither for local writers:

- A restarted daemon resigns what it led (R13), and a write made under an ended lease must be refused
  (R8). So a local writer's payload could never be replayed, and keeping it buys nothing. What is
  needed is only to know *whether* it was lost, so the ledger keeps (process, file, position).
- The first record of each epoch notes where that epoch began. A position survived exactly if it
  lies before the start of the next epoch. So the main job's records carry no session data at all.

For other nodes, the stream keeps one receipt for each *slot* of the node's session, as NFSv4.1 does
for its reply cache. A receipt overwrites the last one, so nothing has to be collected when a process
exits, and the state is bounded by concurrency rather than by the number of processes.

## Wrong guesses

- *The note of where an epoch began could be written by the file system once it is serving.* A
  primary that commits its opening record and dies before that note leaves an epoch unrecorded, and
  the record that it overwrote would be taken to have survived. The note is the opening record.
- *Opening a file that has just lost its last name can fail with `ENOENT`.* It cannot: when one
  rename replaces another file, the name never stops existing. The open now succeeds and spares the
  file from being reclaimed.
- *A lease term of 4.5 s and a deadline of 4.9 s fit inside the promised 5 s.* On an overloaded
  machine the checker saw calls of 5.003 and 5.031 s. They are now 4 s and 4.6 s. Figures in this
  journal that were taken before that include the longer term.
