# A dry run took a trader's key for an owner's

**Found by.** A reading of the dry run.

**How it showed.** With a key that may only trade, a dry run of a vault's `queue` or `deposit` said that it would commit. The call was refused.

**Cause.** The query named only the account.

**Fix.** Under rules 4 the gateway asks another query for such a key. A field in the old one lost, since released clients send that.

**Test.** `a_traders_dry_run_foretells_what_its_key_may_not_do`.

**Cost.** One more query. A token still counts as an owner.
