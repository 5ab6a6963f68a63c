# A live token got 401 when its gateway lost the feed

## Found by

An independent test of the changes for 0.4.0.

## How it showed

Reads that waited while a gateway was frozen were told that their token was revoked.

## Cause

Losing the feed ends every watch on a key, and any ended watch counted as a revocation.

## Fix

The token is looked up again. No revocation is ever undone, so one that is live now was live for the read.

## Test

`test_a_token_outlives_its_gateways_feed`.

## Cost

None.
