# Makers' tools

[The manual](../docs/traders/rules.md#making-markets) has the rules. This is why they are so.

## Holding takers

This is how rules 4 did it. Rules 5 [hold only the order](holding-orders.md).

A cancel lost to any taker earlier in its block. Only the state knows what would trade, so the machine holds takers, and the
log stays as it was. The unit is the request, since it has one answer. Ordinals stay in log order, so that clients' histories still rebuild the log.

The price is that work moves to the close, which every answer waits for. In one block of `peak` requests with a taker had 1,246 operations, and their sessions'
later requests 9,000 more: a large maker takes early in nearly every block.

| Design | A close, ms of CPU | Verdict |
|---|---|---|
| Log order | 1.5 | |
| Hold to the close, as first built | 12.1, 13.4 | |
| The same, with keys hashed while holding, sessions prefetched, and freeing put off | 10.7, 11.2 | Chosen. Its answers are also encoded in slices meanwhile, which this does not show |
| Let all of a session's later requests pass its takers | 5.2, 6.2 | A quote could then trade with, or use the margin of, its own earlier hedge. It was one condition in `Held::follows`, and is not committed |
| Release takers every few ms (reasoned) | | A head start, but no promise: the cancel still loses within its block |
| Run them as the next block begins (reasoned) | | 100 ms more for a third of all operations |
| The leader sorts by order type (reasoned) | | It cannot know what would trade, so every ordinary limit order would be late, or none |

These are two alternating runs of `alone` on `peak` with `hold_takers = true` and no calls, at a load average over 100 on 32 cores, where an operation took over 600 ns.
They rank the designs. They do not show whether holding costs a client less than the 4 ms that it may, and the takers' own trades come near that.

Three things surprised me:

- A request could place an order out of the way and replace it across the book, so a replace is judged by earlier places too.
- The archive found first answers by bisection, which took a session's numbers to rise. It would have said that a cancel which passed a taker never ran.
- A post-only bid placed late in one block and cancelled in the next can be hit by nobody who saw it, yet moved funding. Only orders that have stood for a whole block now count there.

## Mass quote

It is a plan of ordinary cancels, replaces and places, with their ordinary events. One event for a whole ladder would be smaller, but
the archive, the records, the HTTP layer and every client would have to learn it. Orders are matched by price, not by their place in the ladder, or a
ladder that shifts by a tick would keep nothing. A rejected level does not undo the others: a maker would rather lose one quote than keep all its stale ones.

## Protection

Pulling is a doom, so it takes constant time inside the match, however many quotes there are. Limits are in money, so that one
protection can span markets. A fill-or-kill order must respect it and can be undone, so its own dooms are not passed over until it ends.

## Cancel on disconnect

| Option | Verdict |
|---|---|
| The gateway sends a cancel-all | Nothing happens when the gateway dies, and it takes the stops too |
| The client keeps the dead-man switch armed | There is one for the whole account, and it always waits its full time |
| **A lease for each session, which the gateway can end early** | Chosen |
| Cancel only that session's orders | Each order would need its session, in a node that has no spare bit. A lease names markets instead |
