# Skipping UIDs after a return to a backup

Clients remember UIDs that a backup lacks ([PC2](bugs/pc2-uids-are-given-again.md)). A server has 750,000 mailboxes, and the step delays the return of the service.

| option | verdict |
| --- | --- |
| A new `UIDVALIDITY` | Every client downloads all its mail again, just after a disaster, and POP3 clients get it twice. |
| `doveadm mailbox update --min-next-uid` | It takes a process for each folder, and a look at its messages. It misses the folders that the backup lacks, whose `UIDVALIDITY` comes from a counter. We use it only for mdbox. |
| A hook at each user's first access | The service returns at once, but every later delivery pays for a check, and servers race to do the work. |
| Append a record for a missing file to `dovecot-uidlist` | It writes least, but a delivery's partial sync might show that record as a message. We did not try it. |
| **Rewrite the header of `dovecot-uidlist`** | Dovecot does the same, and no message is read. |

## How far

Our first plan was a fixed gap. A second return to the same backup would then give the same UIDs again, and nothing that we could record survives the loss of a cluster. So the gap is a million and the file's age in seconds.
A folder's UIDs thus grow by at most one a second and a million for each return, which 32 bits allow. A second return is safe unless the folder has taken more than a message a second since the first, and `--millions` covers that.

`HIGHESTMODSEQ` still goes back. A client that ignores this can miss changes of flags, but takes no message for another.

## Cost

One run did 430 homes a second, each with three folders of 100 messages, for 5,000 homes. All three nodes and the script shared three cores of a busy host with another cluster. A first version, which also replaced `dovecot-uidvalidity`, did 262 on a busier one.
At that rate 750,000 mailboxes take half an hour. A real server has ten times the cores, but larger lists, and we have not run one. All servers work at once, each on its own volumes.

## Attack

An independent check went back to one backup twice. With one run each time, the UIDs rise. But each repeat adds a million, and the second return forgets those (MB2): clients had seen UIDs above two million, and new mail got 1,000,010.
That is open, with case MB2a. The manual now says how to count the runs, and MB2b follows it.

| a fix that we considered | why not |
| --- | --- |
| A mark in the list, so that a repeat adds nothing | A backup that is made just after a run has the mark too, and needs the whole gap. |
| The clock's seconds as the next UID, with no gap | Repeats add nothing, but every return after the first is then safe only below a message a second. |
