# U11. `status` says healthy while an interrupted command keeps a directory failing

Found by the review of 3d6dfa5, in its part on what had not been checked.

## How it showed

`volume remove` or `volume create` was killed after it had closed a directory. Every name below gave `EIO`, and `status --cluster` exited with 0.

## Cause

Nothing looked at closed directories.

## Fix

A primary reports its own top directory if that is closed. It also reports each mount point whose creation or removal has not moved for two
seconds, or whose volume the map lacks. `status` then says that the cluster is degraded, or unavailable if files may lie behind the directory, and which command to run.

## Test

`a_volume_that_an_interrupted_removal_has_closed_is_reported` and `an_interrupted_creation_is_reported_and_its_late_write_to_the_map_hides_nothing`,
in `fleet`. The review's case U11 passes.

## Cost

None. At version 1, only a closed top directory is reported.

## Attack

A second review found that `status --cluster` still said that all mail could be read while a volume's top was closed. It no longer does.
