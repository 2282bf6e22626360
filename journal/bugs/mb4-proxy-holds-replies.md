# MB4. With Dovecot 2.4, a routed IMAP session could wait for a reply for ever

Found by the test of the guides, on a busy machine. It came with [TLS between the servers](../between-dovecots.md), so no release has it.

## How it showed

The check of the UIDs after `skip-uids` failed once, so we first suspected that script. But curl had got no reply in 120 s. The check now prints what it got.
With six clients and no `skip-uids`, 30 of 5,016 sessions hung. All had been passed on to another server. The worker was idle, and no socket had anything queued.

## Cause

Dovecot 2.4 multiplexes a proxied IMAP connection. In 2.4.1, on top of TLS, a reply can stay in the proxy's buffer until more data comes.
Dovecot's later source says why: the TLS layer's notice that it has buffered input did not reach the multiplexed stream.

## Fix

`route.lua` for 2.4 sets `proxy_no_multiplex`. Then none of 3,888 sessions hung. The servers still use TLS, and the example needs no second channel.

## Test

Case MB4, whose client keeps the proxy writing while each reply arrives. Without the fix it hung within four commands, in both runs.
