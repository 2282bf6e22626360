# An attack on locks' families

An independent check of the change that made a lock belong to a family, before it was merged. It read the code, and then ran three things.

- `sharing/families_of_every_shape.py`: about 170 families at once on a real cluster. They differ in the kind of lock and in their shape: threads, `exec`, `setsid`, `su`, pid namespaces,
  double forks, subreapers, other users, and sockets. Nine shapes are strangers, which must get no error. Release 0.5 treated 82 of its first 142 families wrongly.
- `mail/lost_locks_spare_dovecot.py`: real Dovecot, started by an agent between or under root's locks, with another lock in a socket.
- [The simulator's programs](../simulated-processes.md).

## Found in the first version, and fixed

All five lost a synced record on real nodes. The simulator showed the first, fourth and fifth by itself.

| what happened | shape | cause |
| --- | --- | --- |
| The holder died while its node was still cut off, after the lock had passed on. Its child then wrote, even through the holder's descriptor. Release 0.5 stopped some of these. | `orphan_midway` | The exit ended the family as a release does. This is the likeliest order, since a holder dies of its timeout. |
| The holder died just after the cut healed, and left an orphan without a mark. | `racing_orphan_of_another_user` | The search began only at the loss. |
| A child was born up to 10 ms before its parent closed the file. | `child_of_a_taker_that_has_closed` | The latest time of birth was used for both bounds. |
| The taker exited, and the lock lived on in a sharer. | `orphan_of_a_taker_whose_lock_lives_on` | A head was forgotten at its exit. |
| A process that had called since the loss was sent the lock, and lent a descriptor to its child. That is ZF2 again. | `child_of_a_late_receiver` | Ancestors were inspected only once after a loss. |

## The second version

| fault | result |
| --- | --- |
| a cut, a cut from the lock's volume alone, a crash, a crash after a cut, a reload before a cut | All families were right. So they were under the library, with logged writes, and with an untrusted clock. |
| a frozen daemon | Right, but for the two `racing` shapes. Their holders are killed as the node resumes, before its search. |
| a restart of the whole node | Members were fenced, but for the child of a process whose lock had sat in a socket throughout. |
| Dovecot, with a cut from root's locks alone | None of 577 deliveries failed. The slowest took 0.32 s, and 0.31 s on release 0.5. |
| Dovecot, with a whole cut, a crash, a pause, a reload; maildir and mdbox; both clocks | Busy workers were killed, as before: 13 deliveries failed in a cut on either release. The master, the idle sessions and all later deliveries were untouched, and no mail was lost. |

Dovecot and the upgrade were run on the first version.

**Beside release 0.5.** A node was reloaded into the new programs with locks held, and with locks lost. Holders, sharers and live descendants were fenced. What version 4 does not store is missed or overdone.
A lock that release 0.5 granted has marked no orphans, and a lock file that it lost has no family. After a crash, a holder's elder children get a needless error.

**An unlock waits for other volumes (E10c).** A holder under the library wrote to a volume that could not commit, and released its lock in 16 ways. Release 0.5 passed the lock on over the write in 11, and the new
engine in none. With a flush of 30 ms in that volume, a rival's request straight after the release was never refused.

**The changed tests** are as strict as before, except that two assertions on a stranger's read had become assertions on a change. That was reported.

Not attacked: Dovecot with its indexes in another volume, a node with 10,000 processes, a node in a container, and the memory that a storm of forks costs.

## As merged

A process that closes a doubted lock's file as it exits now becomes a head. With a frozen daemon that leaves only the orphan of a user whom the node cannot mark (TL3h). The heads that left before a loss are listed as TL3i, and the assertion on a read is back.
Four system tests now start their stranger before the lock. Each still shows what it did.
