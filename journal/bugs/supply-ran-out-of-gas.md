# A supply to a large pool ran out of gas

**Found by** an independent test of the lender, which saw the gas come near the limit. A test then passed it.

**How it showed.** A pool had 64 drawn credit lines on a venue of 257 markets. With sound borrowers a `Supply` took 1,560,000 gas. Once their equity was short and their pledges had to be valued it needed 4,360,000, and 5,840,000 if all the lines died. It reverted with `OutOfGas`, and its sender paid for that.

**Cause.** `lender::call` gave a `Supply` 2,000,000 gas, so that a benchmark could queue hundreds. It values every loan, as a `Withdraw` does, which gets 10,000,000. The command line gave enough.

**Fix.** A `Supply` gets that too. Benchmarks fund their empty pools with `lender::first_supply`.

**Test.** `a_supply_has_the_gas_for_every_line_among_many_markets`.

**Cost.** Such a call's escrow is 1 where it was 0.2, and one sender can queue 100 where it could queue 500.
