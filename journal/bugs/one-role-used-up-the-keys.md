# One role could use up the venue's keys for good

**Found by** an independent test of keys and custody, on processes.

**How it showed.** A `cluster` key made and revoked tokens until the venue had had 4,096 keys. No oracle's or operator's key could then be added.

**Cause.** All roles drew on one limit for life.

**Fix.** From rules 6 the second half of that limit is for full keys alone.

**Tests.** `one_role_cannot_use_up_the_venues_keys`.
