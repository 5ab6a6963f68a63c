# A budget delays stops, and drops none

## The problem

Two budgets dropped work when they ran out. Both were known from tests, and both bite only in a large crash or under a customer's flood.

- A mark that reached over 20,000 triggers [missed the rest](bugs/passing-mark-misses-stops.md), if it was gone by the close. Of one customer's 45,000 stops, 25,000 never fired.
- Once a block had removed 52,500 exits, [a doom took the next position's stop too](bugs/strangers-exits-took-a-new-stop.md). It took 206 accounts with 255 exits each.

## Marks

Only the chosen option and the first were built.

| Option | Why not |
|---|---|
| No budget | A mark took 5.3 s for 1,000,000 stops in a test build |
| Keep only each side's furthest mark | A stop that is placed after the dip would fire on it |
| Keep that mark with the last order id at its time | A later and shallower dip binds newer orders. Merging the two either fires those too deep or misses them |
| Walk on in firing order, passing over newer orders | That index has only each stake's first trigger, so one newer order hides all the older ones behind it |
| A second index of all triggers by level | Every placed trigger would pay for it |
| **Keep a list of marks with their order ids, and search through the market by account** | Chosen |

The index of each stake's triggers was keyed by the stake's slot, which differs between replicas. It is now keyed by market and account, at the same 24 bytes a key, and so gives the search its order for nothing.
An order is reached if it lies within the range of the marks that came after it, which takes one binary search. A search that ends forgets the marks from before its start, so the list stays as long as two searches.

My first design missed brackets. An exit with nothing open when the mark passed, whose entry fills before the search comes by, would have fired on a price from before its position. So a bracket notes its market's count of such marks when it opens.
That count is 0 in a market that has never missed a mark, and is then not stored.

The reference model keeps no marks at all, but a set of the missed orders. In the histories with small budgets, the three engines made about 4,000 orders due late, and passed over about 800 newer orders and 200 exits of brackets that had not been open.

## Exits

| Option | Why not |
|---|---|
| A larger second budget | Any budget can be used up |
| Remove without a budget wherever an exit is to stay | One customer could put half a million removals into a block |
| Give the exits that stay new ids, above the doom | Clients would see a replace that nobody sent |
| **End the doom at the held entry, and list the brackets' exits that it spares** | Chosen |

The list has at most 256 ids, and only a stake with brackets or a held entry is walked. An exit that must go, and is newer than the held entry, is removed at once. Its own block placed it, so that work is bounded.
The second budget, and the removal of brackets' entries, now serve only to replay rules 6.
