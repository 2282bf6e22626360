# SR2 to SR5. A standby's volumes, and its deep directories

Found by reading, and by the attack on [the standby](../standby.md).

| id | how it showed | fix |
| --- | --- | --- |
| SR2 | With a node down, a new volume could not be made. The volume around it stayed `incomplete`, and `promote` failed. | The step ends without that volume, with a warning, and later ones try again. `promote` restores it as a plain directory, and only into an empty one, since mail may have arrived before a second attempt. |
| SR3 | A directory that was made again with the volume below it kept its old owner and mode. | Such a directory cannot change while it leads to a volume. So a change between two backups of one volume proves a removal, and the standby repeats that. |
| SR4 | Directories that are too deep cost a comparison of every file at each interval. | The difference passes over them. It declines only if a directory moves, which changes the depth of all below it, or if a deep one goes. |
| SR5 | A follower that was paused while it made a volume could make it read-only after `promote --as-is`. | The volume records the root volume's id. Its own follower makes it writable if the root volume has been promoted under that id. |
| SR5 | A volume that a dead follower's late write had made stayed empty, and `promote` only warned. | The outer follower adopts such volumes after each creation and for each promotion, and not only when it has a backup to apply. |

Two other fixes were rejected. A volume cannot start on two nodes without a change to elections. And making volumes again whenever a directory's mode differs
would empty a whole standby after the first cluster had been restored with another mode. So that case of SR3 stays open, and so does the end of a drill.

## Test

`a_standby_makes_volumes_again_and_is_promoted_without_a_node_and_beside_late_volumes`, and `follow_beside_deep_directories`.
For SR5 the test writes the entries that the two races would leave. With those, the earlier programs showed both faults. Neither race itself has been seen to happen.
