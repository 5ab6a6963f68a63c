# Late gas told of an account that was newer than the boundary

**Found by.** A reading of the slow lane, and then a test of the state machine.

**How it showed.** A program read two private accounts that had been opened in the last second, and got none for both. But 4,712 gas was late for the one that an earlier call had paid, and none for the other.

**Cause.** Such a read is not checked for privacy, since it gives nothing. It still made gas late if the slow block had an event on the account.

**Fix.** Under rules 4 it is never late.

**Test.** `nor_does_gas_tell_what_a_block_did_to_an_account_newer_than_its_boundary`.

**Cost.** None.
