# A takeover was excused as a moving queue

Found by the simulator, in an independent check of other fixes. It came with [waiting in line](../waiting-in-line.md), and no release has it.

An exit waited through one takeover, and the new primary then died. The exit took 5.7 s.

The new primary's report of its queues came just before its first renewal. The route had not yet noted the end of the silence, so it left the whole takeover out of the wait.

A report that arrives amid a silence now excuses only one interval between renewals. To excuse nothing would fail queued calls on a far link, where every renewal is late.

The test is `a_lost_lock_stops_its_family_and_nobody_else`, with seed 342.
