# Two messages about the records gave the wrong advice, or none

## Found by

Reading the code behind the alarms.

## How it showed

`records_short` advised giving records up while peers were making them again from their longer archives. And a note of a cheaper store that was no longer used held `--trust-disk` up, with no word on how to go on. The same note
kept a latecomer's records from counting, in silence.

## Cause

The alarm looked only at the peers' stores. A retired store cannot be told from one that is not mounted, so the wait is right, but only the operator can end it.

## Fix

The alarm looks at the peers' archives too. The wait names the file to delete, and a latecomer logs it.

## Test

`nobody_is_told_to_give_up_records_that_a_peer_can_make_again` and `no_history_begins_while_a_founder_cannot_read_its_records`.

## Cost

None.
