# VC2. A new `journal_mb` threw away the restart proof

Found by the independent test of the core at 270774ff.

## How it showed

One server was dead, and the primary's daemon restarted with a new `journal_mb`. Its volumes stopped, as if it had rebooted.

## Cause

The journal was rewritten at the new size, and the proof was checked against the new one, which had no earlier run.

## Fix

A journal that is made from a whole one takes over that one's last run and its end. One that is rewritten for an unreadable page still has no proof.

## Cost

None.

## Test

Case VC2, and `a_journal_of_a_new_size_keeps_its_restart_proof`.
