# `emberfs check` reported torn writes that it had torn itself

An independent check of [long writes](../fewer-waits.md) found it.

**How it showed.** With `--write-size 500000`, a run reported six torn writes. The three that it printed were all in a file's third cell. A build from before that change reported 19.

**Cause.** That cell spans the place at which a read of over 1 MiB is cut, as documented. It was overwritten between the two pieces.

**Fix.** An overwritten file uses only the cells that fit in a read's first piece. Nothing changes up to 261,120 bytes, which is more than any test uses.

**Test.** `no_cell_is_overwritten_where_a_long_read_is_cut`. The same run then held every promise.
