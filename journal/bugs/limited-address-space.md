# A replica aborted under a limit on address space

## Found by

A trial of the documents' limits.

## How it showed

Under `ulimit -v` of 16 GB a replica of a tiny venue panicked at its start.

## Cause

Each arena reserved address space for its largest likely size, about 70 GB in all, and expected that to succeed.

## Fix

Where the process has a limit, or the host overcommits strictly, an arena starts with one huge page and doubles as a
vector does. Halving each reservation until it fits was rejected: the first arenas would take all the space, and the
heap would fail later.

An independent test of this fix found that `ulimit -d` counts such reservations too.

## Test

`replicas_run_in_a_limited_address_space`.

## Cost

None without a limit. Under one, matching pauses to copy an arena when it doubles.
