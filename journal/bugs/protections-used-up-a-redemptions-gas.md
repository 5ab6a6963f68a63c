# Makers' protections used up a redemption's gas

**Found by.** A reading of the gas for protections, and then shown in the vault's tests.

**How it showed.** With 250 markets, 100 makers each bid one lot under a protection for all markets. Ten turns of the vault's queue did not pay its one request.

**Cause.** A vault bounds its gas by the steps that it allows `Unwind`. A pull in all markets costs a unit for each market, and took no step. The call
ran out of late gas, which undid the pulls, so the next met them again.

**Fix.** In an unwinding those units count as steps. The book is then crowded, as with dust, and each turn uses some of the makers up.
Counting them for every order lost: one of 1,000 steps would stop at the fourth maker.

**Test.** `protections_that_a_turn_sets_off_in_many_markets_do_not_use_up_its_gas`.

**Cost.** A program's own order still ran out of gas. [The fix for that](protections-used-up-an-orders-gas.md) has replaced this one.
