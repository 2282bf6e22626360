# K12. A shared area that hangs while it is idle delays one call

Found in development, and listed among the known issues of 0.2. It is still open.

## How it showed

A primary's shared area stops answering while nothing reads it. The next call that needs a read waits for about 3 s, until the volume has moved.

## Cause

A disk counts as slow only once a read has taken 2.5 s, and only calls cause reads.

## Attempt

Each primary fetched the inode of its top directory periodically. The expected failure then passed, and so did the engine's other tests. We left that out, because it passes only in the model, where every fetch reaches the disk.
A real node serves a row that is read so often from RocksDB's cache, so the fetch would succeed beside a hung disk.

A true probe needs a direct read on a thread of its own, which we did not build. It would still miss a hang in the 3 s before a call. And one late probe would move every volume off an idle node whose disk or processors
are briefly busy with other work, where no call would have noticed. We did not see that: of 1,190 direct reads on a machine with overloaded processors, the slowest took 57 ms. A saturated disk was not tried. The bug costs one slow call, which still ends within its five seconds.

## Test

`known_bug_a_shared_area_that_hung_while_it_was_idle…`, in the engine's directed tests.
