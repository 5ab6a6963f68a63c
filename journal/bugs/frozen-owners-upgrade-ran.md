# A frozen owner's upgrade paid a friend

**Found by** an independent test of keys and custody, on processes.

**How it showed.** An owner announced an upgrade and was then frozen. The new code paid her 90,000 in the vault to a friend.

**Cause.** Her status was checked only at the announcement.

**Fix.** From rules 6 the delay stands still while the owner is restricted. Calling the upgrade off would make a mistaken freeze cost the whole delay.

**Tests.** `a_restricted_owners_upgrade_waits_until_the_restriction_ends`.
