# A gateway that had been paused dropped all its clients

## Found by

Two of the clients' tests, which pause a gateway for 3 s. They began to fail now and then when gateways learnt to notice a venue that has gone back.

## How it showed

On waking, the gateway closed every connection and started again.

## Cause

It has two links to each replica, and one record of how far that has come. After a pause one link's backlog was read first, and the old
pulses on the other then looked like a leader that had gone back.

## Fix

A link's pulses are compared only with what was known before it was dialled. A replica that goes back has restarted, so its links are new.

## Test

`test_a_gateway_that_is_behind_gives_no_old_fill_as_news`, and `test_a_gateway_that_is_behind_does_not_deny_an_action_that_ran`.

## Cost

None.
