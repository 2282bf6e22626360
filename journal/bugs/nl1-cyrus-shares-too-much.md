# NL1, NL5, NL6. The Cyrus example shared what must stay on one server

Found by the independent test of the clients at 1156deb3.

## How it showed

With equal pids on two servers, 30 to 40 of about 250 messages went to the wrong user (NL1). With Debian's names for the services, a login on a second server took 78 s (NL5).
After a cut, the manual's reload left port 143 closed (NL6).

## Cause

Cyrus names an incoming message in `spool/stage.` by pid and second, and an idle worker holds a lock in `conf/socket`. The example shared both. Its master gives up root, so it cannot bind a low port again.
Our own test hid all three: its servers share one pid namespace, have different names for their services, and listen on high ports.

## Fix

Cyrus has no setting for those directories, so the example's `prepare` makes them links into `/run/cyrus`. It fails if either is still a directory, so that the drop-in does not start Cyrus on an old store.
The example also shares `sievedir`, which each server had to itself. The manual now says to restart Cyrus. We looked for a setting that keeps a failing service enabled, and found none in 3.6.

## Cost

Each message is copied from `/run`, where it used to be linked. We did not measure that.

## Test

Case NL1 has two workers with one pid begin in the same second. Case NL5 logs in on each server. Case MA1j fails each step of a delivery. The drop-in and the restart have no test.
