# A trader's key passed for an owner's behind another program

**Found by** reading the manual, and then a test.

**How it showed.** A trader's key called a program that does not check keys, and so may not write. That program called a second one, which was told that an owner was calling, and wrote. So the key could move whatever the first program held in a vault or a lender.

**Cause.** The guard looked only at a call's first program.

**Fix.** Under rules 6 a program that may not write passes the call on as a trader's.

**Open.** A program that asks for an owner anywhere is still trusted to ask wherever it matters. Refusing each write unless that very call has asked was built, and ended this. But the example vault's `trade` then trapped for its manager's key, so it was undone. A manager, who trades with a trader's key, makes just such writes in every fund that was built as the guide says, and the venue cannot tell the ledger from a holding. Those funds would all stop trading.

**Cost.** A bot that goes through such a program needs its owner's permission.

**Test.** `a_program_that_may_not_write_passes_a_traders_call_on_as_a_traders`. `known_a_traders_key_passes_a_program_that_checks_keys_only_elsewhere` shows the open part.
