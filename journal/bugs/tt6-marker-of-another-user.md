# TT6 and TT4. Some markers of unfinished restores were ignored

Found by the independent test of the operator's tools at 447e5fa2.

## How it showed

A home's owner had run the interrupted restore, or had been given its files. `verify` passed, `prune` removed the last whole backup, and a restore exited with 0 with 31 of 100 messages (TT6).
`verify` and `prune` also ignored a marker in a volume above, for which a restore fails (TT4).

## Cause

Only root's and the caller's markers counted, so that no user could stop a restore. And only the volume's own backup was searched.

## Fix

Anybody's marker counts for `run`, `verify` and `prune`. A restore that meets another user's writes every file, and then names the directory and fails. `verify` and `prune` also look in the backups above that a restore would consult.

## Cost

A user who forges a marker can make those commands fail, and keep old backups from expiring, until the operator removes it.

## Test

Cases TT6a, TT6b and TT4.
