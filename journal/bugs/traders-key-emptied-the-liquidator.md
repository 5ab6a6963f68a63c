# A trader's key emptied the example liquidator

**Found by** an independent test of programs, on processes.

**How it showed.** A trader's key sent `backstop` with its own program as the lender, and a `min_profit` of −10,000. That program lent nothing and was repaid 9,900.

**Cause.** The liquidator checked only the sender's account. It writes no storage, so the venue's guard on traders' calls did not apply.

**Fix.** A negative `min_profit` takes an owner's key. Any other call ends with at least the equity that it began with, whoever the lender, the holder and the maker are.

**Cost.** Liquidators that are deployed keep the fault.

**Tests.** `a_traders_key_cannot_have_the_bot_take_a_loss`.
