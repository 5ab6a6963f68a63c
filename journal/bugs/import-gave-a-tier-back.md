# A second import gave back a fee tier

**Found by** an independent test of the back office.

**How it showed.** The operator moved an imported account to tier 0. A longer version of the file put it back.

**Cause.** Tier 0 was taken for one that an interrupted run had yet to set.

**Fix.** For such rows the import searches the operator's recorded actions. If the account's tier was ever set, the row is refused, as for any other tier.

**Test.** `a_maker_earns_its_rebate_and_an_import_gives_tiers_once`.
