# `postfix_delivers_without_fuse` failed now and then

It failed once on a crowded machine, and its output was lost. An independent check looked for a cause.

**How it showed.** With the delivery agent stopped for 50 ms in every 52, five runs of five failed, with twice the FUSE requests.

**Cause.** The agent logs a delivery before it tells Postfix that it is free. If the next message comes first, Postfix starts a second agent, which must introduce itself to the node. The test counts all agents together.

**Fix.** That test's Postfix has one agent at most. What it asserts is unchanged, and five runs of five pass with the same stops.
