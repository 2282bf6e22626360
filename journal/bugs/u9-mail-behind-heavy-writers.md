# U9. Mail fell 10 s behind beside 200 heavy writers

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

The review of the unchecked promises held digestion to 100 MiB/s, and ran 200 writers of 1 MiB through the mount. Small deliveries ended up to 10.7 s after they arrived (case U9).

## Cause

Pacing gives every process the same rate, and a pause has a limit. So enough large writers raised the pressure to 0.95, where their writes are parked. At that price ordinary mail is paced too.

## Fix

When a node has 16 large writers or more, their writes enter in turns. A round of turns grows from nothing at a pressure of 0.5 to 3 s at 0.8, so the pressure settles where mail is not paced.
No write waits for its turn for over 2.5 s, so none fails because of it.

We did not cap the price of small writes instead. The journal would still have been nearly full, with nothing to slow small writers before it was.

**What remains.** If the large writers outrun digestion even at one write in 2.5 s each, the pressure rises as before. Mail is also paced while most of a volume's disks count as slow.

## Test

`a_crowd_of_large_writers_does_not_slow_mail…` runs in virtual time, and `known_bug_a_crowd_of_large_writers_on_slow_disks…` shows what remains.

**Case U9 has not been seen to pass.** On five busy cores it is bound by the processors: the pressure stays near zero, and mail ends about 3 s late with or without the fix. So it is now `timed`.
With 64 writers, digestion at 30 MiB/s and journals of 128 MiB, those cores do reach the bug. These are single runs:

| | deliveries a second, of 1,667 | the latest, s after it arrived | large writes, MB/s |
| --- | --- | --- | --- |
| before | 404 | 20.1 | 26.5 |
| after | 1,660 | 1.9 | 19.5 |

## Cost

Large writers get less while digestion lags. Their longest write with its `fsync` rose from 3.6 to 4.6 s in those runs.

## Attack

A review ran case U9 once, on six cores of a busy machine. No call failed and no file was wrong, but a small delivery ended 1.02 s after it arrived, and the case allows 1 s. So it has still not been seen to pass.

## A failed attempt at the rest

Beside a crowd of large writers, we capped the price of writes under 64 KiB at that of a pressure of 0.8, until the pressure reached 0.99. These are runs of the expected failure's workload, for 15 s of virtual time:

| | deliveries, of 625 | large writes that failed | the same, beside 20 heavy writers of 32 KiB |
| --- | --- | --- | --- |
| without the cap | 208 | 404 of 1,397 | 440 of 1,180 |
| with it | 625 | 362 of 1,310 | 764 of 1,326 |

Mail kept up, but heavy writers of small blocks got the low price too, and took the room from the large ones. That trades delays for errors, so we left it out.
The test also demands that no large write fails. One write from each writer takes these disks 5.2 s, so once the journal is full no order of the writes meets both that and the limit of five seconds.
