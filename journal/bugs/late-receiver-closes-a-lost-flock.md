# A process that was sent a lost `flock`, and closed it, left its child unfenced

The simulator found this with `emberfs-sim 152 --forking`. A process took a lost lock out of a socket, forked, and closed the descriptor 76 ms later.
It made no other call, and no search fell in between. Its child had closed the descriptor too, and went on to create a file.

**The cause.** A close proves that its process had the lock. But it made a head only of an opener or an exiting process, because any other may be a child that is only starting a program.

**The fix.** A closer also becomes a head if the node knows a child of it. That needs no look at `/proc` for children: a child that lacks the descriptor has closed it,
so its close has given it a record, which names the parent. A child that is starting a program has no children yet.
That moved the failure to seed 882, where the child kept the descriptor until after its parent's close. So a record also keeps the time of such a close, and a child's later close makes the parent a head until then.

**Not chosen:** to make a head of every closer. A holder that has had its error may start jobs, and each would be fenced as it closed the descriptor in `exec`.

**Tests.** Those seeds, `a_process_that_is_sent_a_lost_flock_and_closes_it_uninspected_leaves_its_child_in_the_family`, and the shape `child_of_a_late_receiver_that_has_closed`.
