# FL5. `volume create` on many servers at once spread the copies unevenly

An independent check on 24 machines left nodes with 53 to 121 copies, where the mean was 96.

## Cause

Each command saw the same gaps, and filled them all by itself. Ties were broken by a number that all the commands shared.

## Fix

A command counts each copy that it places for one primary as if the whole group had placed one. Ties go by the volume's real number.

## Cost

A lone command with one primary favours an empty node less than it did.

## Test

`commands_on_every_server_at_once_spread_the_copies_evenly`, which has the commands' choice without a cluster. It has not been measured on real servers.
