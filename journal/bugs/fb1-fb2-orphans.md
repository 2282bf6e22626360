# FB1, FB2. Too many orphans were members of a lock's family, and on some nodes too few

Both were found by an independent check of [the rule on strays](../strays.md).

## FB1

Dovecot was left behind by a script while a stranger held a lock. Once that was lost, every new worker was killed, because any orphan counted as a member.

An orphan's marks can show that it is none. Without a mark or a flag it descends from no head. With one mark, and no earlier one, it descends from that head alone.
That holds for a lock whose heads this daemon has all given both a mark and a flag, and whose closes it has all seen. A sharer that has no mark yet has handed the open file down, and its child is found by that.
Every other lock keeps the old rule. That includes each lock of an earlier daemon, whose mount may have ended, so [TL3v](tl3v-refused-closes.md) is no wider.

The price is an orphan whose limits and `coredump_filter` have both been reset. Its session used to give it away, unless it had called `setsid`.

Cases FB1a and FB1b show it, and `an_orphan_whose_marks_show_that_it_descends_from_no_head_of_a_lock_is_no_member`. To clear a server after a restart too, a lock's entry would have to say that its heads were marked. That is left to try.

## FB2

A node without `CAP_DAC_OVERRIDE` and `CAP_SYS_RESOURCE` can give another user's holder neither mark nor flag. An orphan that had called `setsid` then looked like a child of init, and overwrote the next holder's data.

On such a node, each process that begins a session is now a stray. Dovecot's workers begin none. But there a master that systemd starts under a stranger's lock stops with that lock. Case FB2 shows the fix.

An orphan that stays in its reaper's session is still missed (case FB2s). Take a holder whose parent is a subreaper, which Linux does not show. The holder's orphan and the parent's next child have the same parent, session and user, and neither has a mark.
Dovecot's next worker is such a child. So whatever fences the one stops the other, in the outage of any one volume.
