# Trading rules that had a real alternative

`docs/traders/rules.md` has the rules. These are the choices behind them. They were settled by cases and
argument, not by measurement.

**Both parties are checked at each fill.** A check on entry values an order at the mark. Two accounts
could then trade at a thousand times the mark: one withdraws the profit and the insurance fund pays
the other's loss. A price band stops that, but also stops honest deep orders and needs a parameter
for every market. Checking the state after the fill needs none. The first draft let any shrinking fill
through if equity stayed positive, which still let an account sell one lot for nothing and leave the
rest unbacked. Now such a fill may not take equity further below maintenance.

**The position limit is checked at the fill too.** The first draft trusted entry, where open orders
count. But long 10 with 20 offered is within a limit of 10, and after a reduce-only close the offer
alone makes a short of 20. Repeating that doubles the position each time.

**A huge cancel-all dooms what it cannot remove.** Removing a million orders would take several blocks.
Carrying the rest over as ordinary live orders lets them trade after the maker was told `Done`, which
is the very thing a cancel-all is for. One mark on the stake, "everything up to this order id", takes
constant time, and matching removes doomed orders instead of trading with them. They still show in the
book until a close removes them.

**Fill-or-kill tries and undoes.** Adding up the levels is wrong when a maker turns out to be the
taker, short of margin, or doomed. The undo journal exists anyway. A failed attempt removes nothing,
so it could be repeated for ever: its steps count towards the block's.

**A failing pool with equity waits for the book.** Deleveraging at once ends every liquidation in one
block, but closes winners' positions because a book was thin for 100 ms. Waiting costs the fund if
prices keep falling. So deleveraging begins when equity is gone: at the mark while the fund can pay,
and at the bankruptcy price after that. [Who pays](bankruptcies.md) has since changed.

**Funding is an index.** Paying every position at the hour is work in proportion to the state. An index
pays all in one step. It counts in equity at once, and reaches collateral at the next fill. Payers and
receivers settle at different times and both round down, so the difference has its own line in the
venue's totals.

**Isolated pools are funded only by hand.** Topping up from the cross pool on each order is friendlier,
but a maker's fill would then move money with no operation of its own, and "isolated" would no longer
cap the loss at a number that the account chose.

**A stale mark stops withdrawals and new risk.** The first rules only stopped liquidation, so an account
that had lost since the last price could withdraw what it no longer had. Valuing a stale position at its
worst does not work, because a short has no worst. Stopping the whole venue punishes accounts that hold
nothing stale. So the stop is for each pool, and leaves every way of reducing risk open. It costs one
comparison while the oldest mark of the last close is fresh, and a pass over the account's markets
otherwise.

**A halted position counts only with its gain in a liquidation.** At first it held up its whole pool,
so one lot in a halted market made any account immune. Counting it in full would liquidate accounts on
the very mark that the halt may be about. Leaving it out altogether would liquidate the losing leg of
a hedge. A stale position still holds up its pool: no gain is known for it.

## A fault that the reference model found

Levels are noted with their old size when first changed, and a delta is the difference at the close. An
undone dry run left a level noted. A replica that then caught up from a peer's records changed that
level without noting it, and emitted a delta that nobody else did. Applying records now forgets all
notes first. Undo had been tested on records, and this cache is in none.
