# Cancel on disconnect pulled the quotes of only one of a key's sessions

## Found by

Independent tests of the engine and of the native clients.

## How it showed

A bot with a session for each market died, and three markets' quotes stayed until their leases ran out.

## Cause

The gateway reports a lost session in a session of its own, named by the time and the low bits of the client's. Clients
that use a fixed salt share those bits, so all reports but one passed for resends.

## Fix

The gateway counts its own sessions, from a start that is a hash of the whole id.

## Test

`sessions_of_one_key_that_end_together_are_each_told_of`.

## Cost

None.
