# RT2b and MA5c. `status --cluster` called a cluster with a hidden fault healthy

Found by the independent tests of a3776512 and of its fixes.

## How it showed

Two replicas could not reach each other (RT2b), or one node lacked `subscriptions.lock` among its lock files (MA5c).

## Cause

Only a second survey shows a cut link. And nodes left that name out of their summaries, so as not to differ from release 0.4.

## Fix

The command surveys the healthy volumes' replicas again, and reports a link that ten surveys in a row show as cut. A summary also has the whole lists, which are compared once every node sends them.

## Cost

The command takes 0.2 s and one survey longer, and 2 s beside such a cut.

## Test

Cases RT2b and MA5c.
