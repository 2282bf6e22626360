# CT9 and CT5. A family was dated wrongly

An independent check found both. In each, a holder's child overwrote the next holder's synced data.

**CT9.** The daemon restarted after the last close of a `flock` that was in doubt. Recovery ran before the engine was given the time, so it ended each head's part at time zero, before any child's birth. It now has the time.
A mount's end had a like fault: it discarded the table if the holders of its locks had exited, although their children lived. Any lock now keeps the table.

**CT5.** A maker renamed a new version over its own lock file. That began a new family and ended the old one. It now keeps the family, its date and its tenure.

**Tests.** `a_flock_whose_file_was_closed_in_a_cut…` and `a_lock_file_keeps_its_family…`. Neither fix costs anything.
