# Vaults and lenders of earlier releases keep their faults

**Found by.** The fixes to both examples, which reach only new deployments.

**How it shows.** Under rules 4, a trader's key still pledges its account's 90,000 in a vault of 0.3.0 to another account, which seizes them.

**Cause.** A program's code never changes. Depositors rely on that, since whoever could replace it could take their money.

**Open.** The venue cannot mend it from outside. What a call does with a holding is in the program's own bytes, and a pledge looks like a manager's trade: a call that spends
nothing. Refusing traders' keys all calls to old programs would stop every manager's bot, which may be the only thing that closes its vault's positions.

**Test.** `tests/known/old_vault_obeys_a_traders_key.py` shows it. `the_changelogs_steps_move_all_money_out_of_old_vaults_and_lenders` runs the way out, as it is written.
