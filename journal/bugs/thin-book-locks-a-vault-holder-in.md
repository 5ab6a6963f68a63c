# One position without a bid kept a holder from all its cash

**Found by.** A trial of the documents' limits and the journal's open items.

**How it showed.** A vault of 100,000 held 1,000 in a market with no bids. A holder of half, with 10 in its own account, could leave in no way.

**Cause.** Leaving in kind handed over the positions before the money that would back them.

**Fix.** If the handover fails, the vault pays up to 90% ahead and tries again. It cannot take back an excess, so the rest is kept for fees. Always paying
ahead would refuse small holders of large lots, whose fees can pass a tenth.

**Test.** `a_holder_without_margin_leaves_in_kind_on_its_own_money`.

**Cost.** Such a call settles the slow way, and may cancel the vault's orders. If the vault has no free margin either, the holder goes in steps. Deployed vaults keep the fault.
