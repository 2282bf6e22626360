# ML2 to ML10. The mail examples had been tested small, and on the usual path

Found by an independent check of 54397479. Each case below failed with the earlier examples.

| id | how it showed | cause | fix | cases |
| --- | --- | --- | --- | --- |
| ML2 | With 100 LMTP connections to each server, two of three deliveries got 451. | A delivery that is passed on needs a second process, from the pool that the proxies had filled. | It has its own service and port, `lmtp-peer`. | ML2a, ML2b |
| ML3 | The 101st client hung, with IMAP in 2.4 and with POP3 in 2.3. | Each TLS or proxied connection kept a login process. | Every login service shares its processes. | ML3a, ML3b |
| ML4 | A hung Dovecot kept its busy users without mail for two minutes. | Its frozen workers held locks, which their sound node kept alive. | That server's `watch.py` kills them after 15 s of silence, when the others end their connections too. | ML4 |
| ML5 | A hibernated client on a cut-off server heard of no mail. | Nothing woke it. | `watch.py` ends idle sessions once `/readyz` has given 503 for 5 s. | ML5 |
| ML6 | Routed mail got no vacation reply. | The proxy passed on the account's name, without the domain. | `route.lua` returns the original address as `destuser`. | ML6 |
| ML7 | `move_user` failed for ever. | It compared keywords in each index's own order. And `doveadm sync` merges a replaced folder with its predecessor. | It sorts them, and sets a copy that differs aside, so that the next run starts afresh. | ML7 |
| ML8 | Mail that came by `lda` skipped Sieve. | The plugins were loaded only for LMTP. | They are loaded for `lda` too. | ML8 |
| ML9 | `on-move` left active sessions behind. | `doveadm kick` refuses everything if one of the user's processes is shared. And a removed account ended the script. | It signals each worker itself, and skips such accounts. | ML9 |
| ML10 | With 2.4, a sound volume's user got a copy at each retry. | Another recipient's worker was killed after the copy had been stored. | `lmtp_rcpt_check_quota`, as with 2.3. | ML10 |

## What did not work

- For ML5 we first had `on-move` end the hibernated sessions. A node that is cut off from the map never learns that its volume has left, so the command did not run.
- For ML7, `doveadm backup` would make the two sides equal. It would also delete new mail if it were ever run for a user who has moved, so we did not use it.

## Cost

- A mailbox that a hung Dovecot has locked still waits 16 s, and not 3 s. A Dovecot that is only busy must not lose its workers.
- A cordon also ends the server's idle IMAP sessions, once.
- `lmtp-peer` allows 100 more processes. Messages with recipients on several servers can still fill those pools, and then get 451.
