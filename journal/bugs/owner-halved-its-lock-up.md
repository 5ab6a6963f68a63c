# A vault's owner halved its own lock-up

**Found by** an independent test of programs, on processes.

**How it showed.** The owner announced an upgrade, redeemed after 17 s of a lock-up of 30, and called the upgrade off.

**Cause.** The second half of a delay lifted every lock-up.

**Fix.** It does not lift the owner's. An owner's second account still gains that half, since the vault cannot tell it from a holder who must be able to flee. A delay of twice the lock-up leaves nothing to gain.

**Tests.** `an_upgrade_lifts_no_lock_up_of_its_owner`.
