# MA6. A server whose date was three minutes ahead gave one UID to two messages

The independent test with real mail software found this at 1156deb3.

## How it showed

Nine clients on three servers appended to one Maildir. In 20 s, 5 to 12 UIDs were given twice, and the index was damaged.

## Cause

A file's times come from the primary's clock. Dovecot removes a `dovecot-uidlist.lock` that looks two minutes old by its own date. The primary allowed that, although it knew that the holder lived.

## Fix

It is that of [SH3](sh3-lock-file-released-twice.md): the removal gives `EBUSY`.

## Cost

On a server with such a date, a command can fail when it meets another's lock.

## Test

The case MA6. After the fix, none of its 811 messages shared a UID, and Dovecot logged no damage.
