# TC5, TC6 and TC8. An aborted change, a distant takeover, and a late freeze

Found by the independent test of the core at 447e5fa2. Each has the case of its name.

## A change that was made gives `ECONNABORTED` (TC5)

All of a node's processes were killed while changes on its bare mount waited for their commit. The changes were made.

When the last descriptor of a FUSE connection closes, the kernel ends every request with that error. No process is left to choose another.
Nor can the change wait for its reply, which must follow the commit. So we thought that no fix was possible. [There is one](../holder.md).

## A takeover at a round trip of 240 ms fails writers (TC6)

In the logs, the election was won 0.12 s after the voter's promise had ended, and the winner served two round trips later. The writers on the third node had failed 0.1 s before that, when their primary had been silent for 4 s.

A later limit would not save them. They still needed the news, a renewal, their call and its commit, which are three and a half round trips. That ends about 4.5 s after the pause, and their writes had begun up to 0.5 s before it.
A fix must take round trips out of the takeover, or begin it sooner. [A later one did both](../short-terms.md).

## A call waits for a primary, and then for its frozen daemon (TC8)

An `open` had waited 2.5 s when its daemon got `SIGSTOP`. It succeeded after 5.6 s, when the supervisor had resumed the daemon.

Only the daemon knows the age of a call that it has taken. The supervisor counts its 3 s from the freeze. To act in time for every call, it would have to answer for a daemon that is merely starved for 0.4 s, and may yet make the change.
We did not build that, and did not trace why the library's own limit let its call go on.
