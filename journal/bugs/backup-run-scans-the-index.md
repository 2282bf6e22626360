# `backup run --quick` read the whole index

Found by the first run with five million files.

## How it showed

A backup of ten deliveries took 11 to 20 s. The node's log showed under a second, and the command spent 8 s of processor time after it had printed its result.

## Cause

The command looks for the markers of unfinished restores, unless the manifest's addenda rule them out. But it used the summary that the node had sent, which has no addenda.
Earlier runs had counted only the bytes that the daemons read, and had put the growing times down to a busy machine.

## Fix

The search reads the summary from the repository. In three alternating runs of the quick build, the command took 0.67, 0.38 and 0.32 s instead of 9.2, 9.0 and 9.9. It read 0.15 MB instead of 213.

## Test

`the_search_for_markers_reads_no_index_for_a_summary_that_a_node_has_sent`.
