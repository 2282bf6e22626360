# NW3. A silent name server made etcd seem down

Found by an independent check of 54397479.

## How it showed

Each lookup succeeded after 5 s. A takeover was late, commands blamed etcd, and a restarted node served nothing.

## Cause

The name was looked up inside a call's limit of 1 s, for each new connection. A survey counted its lookups against its limit too, and the daemon looked its peers up one at a time.

## Fix

Lookups run in the background. If one takes over 50 ms, the connection goes to the last known address, and still checks the certificate for the name.
Commands wait for their first lookups before any limit begins, and each peer's lookup has a thread.

## Test

Cases NW3a to NW3c, and `a_connection_does_not_wait_for_a_silent_name_server…`.

## Cost

Each connection to etcd by name makes two lookups. A command waits up to 20 s for name servers.
