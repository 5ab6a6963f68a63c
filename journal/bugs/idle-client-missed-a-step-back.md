# An idle client's `venue_time` missed a step back

**Found by** reading the code. A test on processes then showed it.

**How it showed.** The venue stepped back by eight hours. A client that had asked nothing since was still eight hours ahead, so the next expiry or dead-man time that it worked out was that late.

**Cause.** Only answers set its clock.

**Fix.** A gateway sends every client of protocol 4 the `Closed` of a block whose time is earlier than the last. The client also takes the time of each later logon.

- Watching every block lost: ten messages a second for each client, and an idle one would then have seen blocks that a restore abandons.
- Asking every second lost: that is 40,000 queries a second for the matching threads.

**Test.** `an_idle_clients_time_steps_back_with_the_venues_also_while_its_gateway_is_down`.

**Cost.** One message to each client at a step back. A client without a key that was not connected then is right only after its next query.
