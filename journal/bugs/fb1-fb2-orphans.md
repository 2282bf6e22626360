# FB1, FB2. Too many orphans were members of a lock's family, and on some nodes too few

Both were found by an independent check of [the rule on strays](../strays.md).

## FB1

Dovecot was left behind by a script while a stranger held a lock. Once that was lost, every new worker was killed, because any orphan counted as a member.

It is open. We tried to clear an orphan by its marks: without a mark or a flag it descends from no head, and with one mark, and no earlier one, from that head alone.
That spared the server in cases FB1a and FB1b.

An independent check undid it. A true member that resets its limits and `coredump_filter` then looks the same, and overwrote the next holder's data, where its session used to give it away (case FB1r).
Trusting only a single mark would not help: such an orphan gets one as soon as it takes a lock of its own.

Comparing the orphan's session with those of the heads is left to try. It would not spare a server that was started from the holder's own session.

## FB2

A node without `CAP_DAC_OVERRIDE` and `CAP_SYS_RESOURCE` can give another user's holder neither mark nor flag. An orphan that had called `setsid` then looked like a child of init, and overwrote the next holder's data.

On such a node, each process that begins a session is now a stray. Dovecot's workers begin none. But there a master that systemd starts under a stranger's lock stops with that lock. Case FB2 shows the fix.

An orphan that stays in its reaper's session is still missed (case FB2s). Take a holder whose parent is a subreaper, which Linux does not show. The holder's orphan and the parent's next child have the same parent, session and user, and neither has a mark.
Dovecot's next worker is such a child. So whatever fences the one stops the other, in the outage of any one volume.
