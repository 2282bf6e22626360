# AS3. A bucket with Object Lock refused every upload

Found by a review of our assumptions, against a stand-in for S3.

## Cause

With a default retention, S3 demands a checksum header, and the client sends none unless it is asked to.

## Fix

Every upload carries its SHA-256, which the signature needed anyway. `AWS_CHECKSUM_ALGORITHM=none` leaves it out, for a store that refuses the header.

## Test

Case AS3, whose control is such a store. The tests with SeaweedFS pass with the header. No real bucket with Object Lock was tried.
