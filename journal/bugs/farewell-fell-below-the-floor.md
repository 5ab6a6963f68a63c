# After a fast clock, a dead client's quotes stayed for its whole lease

**Found by** an independent test of the native clients.

**How it showed.** Over 1,024 commands from a machine that was an hour fast left their key's floor in the future. A client of that key was killed, and its quote filled 5 s later.

**Cause.** The gateway tells of a lost session in a session of its own, named by the venue's time. That was below the floor, and nobody looked at the answer.

**Fix.** If it does not run, the gateway tries again above the client's own session, four times as far each time. Looking up the floor lost: the gateway keeps only the key's number, and the floor can move meanwhile.

**Test.** `a_session_is_told_of_although_its_keys_floor_is_in_the_future`.

**Cost.** In that case the quotes go a few blocks later than otherwise.
