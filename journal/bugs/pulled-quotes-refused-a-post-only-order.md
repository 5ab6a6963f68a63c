# Pulled quotes kept a program's post-only order out

**Found by.** A reading of maker protection, and then a test of the engine.

**How it showed.** A call's order set off a maker's protection. A post-only order later in that slow block got `WouldCross` from the maker's other quotes, which could no longer trade.

**Cause.** The book does not pass over what the running slow block has doomed, as a revert may undo that. The check for a post-only order looked only at the first order that it was given.

**Fix.** In an action that check looks past dead orders, by the test that matching uses, and pays a unit of work for each. Matching then removes them, as it does before any order rests.

**Test.** `quotes_that_the_running_slow_block_has_pulled_keep_no_post_only_order_out`, and `a_programs_post_only_order_looks_past_the_quotes_that_its_call_has_pulled` for the model.

**Cost.** Up to 1,400 late gas for each such quote, so a call with a tight limit can run out where it was refused.
