# RL7. At a quota, Dovecot renumbered messages and Sieve misfiled them

The independent test of the clients at a3776512 saw this once. It is Dovecot's own behaviour.

## The evidence

Three Dovecots with the example's settings shared one Maildir on a tmpfs, with no emberfs. Another process kept filling that and freeing a little. The kernel had no disk quotas, so a preloaded library turned some of the `ENOSPC` into `EDQUOT`.
Three senders and three readers ran for 25 s.

| of 604 accepted messages | count |
| --- | --- |
| had two UIDs under one `UIDVALIDITY` | 389 |
| went to the inbox, against the Sieve script | 72 |
| were missing from a listing, and came back | 27 |
| were lost | 0 |

Dovecot logged `Broken file … dovecot-uidlist: UIDs not ordered`. Sieve keeps a message in the inbox if its `fileinto` meets a quota, and one injected `EDQUOT` shows that.

## What was done

It was listed among the smaller bugs, until [ML12](ml12-quota-reuses-uids.md) showed that it loses mail. Keep a volume's quota above what its users' own quotas allow.
