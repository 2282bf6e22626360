# K56 and K60. Undecodable metadata is not reported, and the list of revocations never shrinks

Found in development, and listed among the known issues of 0.2.

## How it showed

Both were found by reading. A primary that could not decode its volume's metadata served nothing, while its `status` showed a working primary (K56). During a rotation, about 19,000 revoked certificates
exceed etcd's limit for a request (K60).

## Cause

The failure was only logged. The list keeps every serial number that has ever been revoked.

## Fix

`status` reports such a volume as unavailable, and says why. It stays unserved, since serving it without its sessions and locks would give wrong answers. Only a bug in a later release can cause this.

**K60 is not fixed**, and no change was tried. The list could drop a certificate once it has expired or its authority has been retired. But every node keeps the union of all the lists that it has seen, and writes that
back to the map, so that an old list cannot undo a revocation (K59). A shorter list therefore needs a signed statement of what may be forgotten.

We later worked that design through, and did not build it. Certificates last ten years, so expiry would hardly shorten the list. Dropping those of a retired authority is safe only once nobody trusts that authority.
A node could check that for itself, but etcd reads the same list, and the authority cannot test what etcd trusts after its old key has been destroyed. A mistake would let a stolen certificate back in, which is worse than a list that must be copied by hand.

## Test

`a_primary_that_cannot_decode_its_metadata_says_so`, and `known_bug_the_revocations_of_twenty_renewals…`.

## Cost

None.

## Attack

Not attacked yet.
