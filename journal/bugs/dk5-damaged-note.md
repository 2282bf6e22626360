# DK5. A damaged note hid a rollback

Found by an independent check of the disks at 54397479.

## How it showed

Two disks went back, got another `journal_mb`, and started without etcd. One bit of `journal-unchecked` flipped on each. A confirmed message was gone, with no alarm.

## Cause

An unreadable note counted as none, and the watermark did not know the new journal.

## Fix

The note has a checksum. If it is damaged, the journal is behind any watermark. If it is missing or stale, the watermark must name the journal. A note that cannot be overwritten is replaced.

## Test

Case DK5, `no_flipped_bit_lets_a_journal_pass_for_traced` and `a_journal_that_no_note_names_is_untraced`.

## Cost

Damage to the note costs the node's marks, so its copies must catch up.
