# `RequireMargin` pays for no positions

Open. No fix has been built.

**Found by.** The `large_accounts` example, which times host calls. The [manual](../../docs/programs.md#instructions) has its figures.

**How it shows.** On accounts that are in 250 markets, with nothing to spare, a gas buys more than the 2 ns that it is meant to. No result is wrong.

**Cause.** The check adds up an account's positions once after each change of a mark, and its price is fixed. So a call needs thousands of such accounts to spend its late gas in this way.
The window is measured in time, and only the call that has begun overruns it.

**Why it stays.** A planner goes past this action because it knows the gas. A price for each position is known only at settling, so plans would fail, and calls with tight limits of late gas would revert.

**Test.** `known_require_margin_pays_for_no_positions`, which asserts that the gas does not grow.
