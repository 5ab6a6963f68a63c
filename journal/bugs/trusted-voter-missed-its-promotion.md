# A voter that missed its promotion ignores `--trust-disk`

Open: `tests/known/trusted_voter_missed_its_promotion.py` shows it.

## Found by

An independent test of the fixes to restores and to `--trust-disk`.

## How it showed

An observer died just before it was promoted. All were then started with the flag, and the others waited for it "to start with --trust-disk too".

## Cause

Since [observers decide nothing](trusted-observer-stopped-the-venue.md), a replica drops the flag if its own members do not list it as a voter. The others go by the decider's members.

## Fix

None has been tried. Without that replica the others go on.
