# Holding a fund to its budget between calls

## The problem

The second vault ([its design](vault-terms.md)) looped over fills, positions and books, and guessed at what happened
between calls. These are its results in `crates/program-test`, and today's.

| Case | 0.2.0 | Now |
|---|---|---|
| 2.95 times long, a bid 4% over the mark, a funding each second for 10 s | 17.7% lost | Closed into that bid, at a gain |
| Six bids filled while the mark is 4% lower, and valued when it is back | 3.8% lost, 0.05% reported | One fills: 0.64%, and so reported |
| A bid of 18% of the vault, filled after a fall of 20% | 3.6% lost | It is removed |
| 1,200 one-lot bids on a deep book | Every way out reverts | Paid |
| A loan of 49,000 on a pledge of 60,000, and deep bids 1.25% under the mark | Nothing recovered | Recovered |

## The budget

Only the last option was built.

| Option | Why not |
|---|---|
| The exchange keeps a running total, and the vault reads it | Exact, but only a report: funding is paid and orders fill while nobody calls. |
| Hold back the worst case for resting orders, as before | There is no worst case for the mark, and 5% let only a fifth of the vault be quoted. |
| Check at each funding payment | One payment is up to 1.5% of a vault at 3 times, of a budget of 2%. |
| Refuse the payment, and close against its receivers | Anyone could then leave a position at the mark, at a stranger's cost. |
| The exchange holds the total to a limit | Built. |

What made it simple is that a position pays only while its book is through the mark in its favour. So there is always
someone to close into, at a gain, at the moment that matters. The review comes before the sample, so a manager who
renews a thin bid at every block is hit every time and sets no premium.

No gain takes anything off the total. Otherwise a manager could give, let others deposit, and take back.

An independent audit broke the first build three times:

| Way | Cost a holder | Now |
|---|---|---|
| Funding received did count, and one resting fill spent it | 8.5% | It does not |
| Bids that cannot fill made a premium, and used up the closing order's steps | 13.4% | Such a book shows no premium |
| 127 idle programs made the round of reviews skip closes, and the bid stood only in those | 6.3% | No premium counts while it would charge an account that was found past its limit |

| Rule for the last | Outcome |
|---|---|
| Review the 64 largest accounts past their limit at every close | Built first. 64 larger ones hid the vault again, and it lost 7%. |
| No premium wherever such an account waits for its turn (reasoned) | One lot and many idle programs switch off a market's funding. |
| Count the least premium of a whole round (reasoned) | Idle programs lengthen the round, and so damp everyone's funding. |
| List their positions by market and side, and close those that the premium charges | Built. Work goes only to positions that it ends, so holding a premium off takes 1,000 new ones a block. |

A limit in money also outlived the value that it was meant for: after a fall of 64%, one fill took 2.3% of the rest. The review
now shrinks it with each new low of equity since the seal. Starting from the first review missed a fall in between, and measuring
in the call took its late gas from 23,000 to 35,000.
Measuring at each fill would be exact, but makes a taker pay for all the maker's positions (reasoned).

## Closing a leaver's part

The old vault sized its orders from the boundary's 32 levels, and an order meets at most 1,000 others. `Unwind` lets
matching decide: it tries the whole part, and otherwise the part that the thinnest book took.

| Rounding (reasoned) | Why not |
|---|---|
| Always up | A redemption of one lot's value closes a lot of each of 16 positions. The vault soon has none. |
| Nothing until leavers pass a fixed share of the vault | The one who passes it pays for closing that share, which in a large vault is more than it is owed. |
| Down, with each position's fraction carried | Built, where a lot is under a ten-thousandth of the vault. A vault of three lots still rounds up. |

The program stores the fractions as bytes, so the exchange has no state for them. Until the leavers' part reaches one
lot of the largest position, the vault does not even ask. That is the one short path left, and vaults of every size take it.

## Wrong guesses

- **That a crowded book could have all the steps but 64 for each other position.** With dust in two books, each turn then
  cleared 64 orders. The search found it at seed 217. A book now gets half of what is left.
- **That steps bound the work.** A fill that ends a maker's position also removed its exit orders, at the vault's
  cost. 80 accounts with 250 each ran every redemption out of gas. An action now removes 32, and dooms the rest.
- **That a foreclosure must wait for the whole queue.** Nine requests that the books could not pay kept every loan from being enforced.

## The search

`fairness/plot.rs` takes the marks' moves out of a holder's value, and knows nothing else of the vault. On the vault
of 0.2.0, 4 of 10 seeds pass the budget with resting orders alone and 6 of 10 with funding too.

## Finding who has passed

**Wrong guess.** That a round of reviews was short. With 3,200 idle programs it takes five seconds, and at one funding a second
a vault lost 6% on a budget of 2%. The same delay let resting orders spend a limit that funding had already used.

| Option (reasoned, but for the last) | Why not |
|---|---|
| Leave programs without positions out of the round | Each buys one lot. |
| Review the largest most often | The decoys are larger. |
| Cap a market's funding for each round | Strangers could then damp everyone's funding. |
| One clock for the venue, and a deadline for each account | Decoys with an atom of room wake at every close, for a premium in any market. |
| Share out each limit among its positions, and file those by the funding that would use their share | Built, in `state/payers.rs`. |

The rule is now exact, and names no round. The files only make it quick, so they are in no record, and debug builds check
them against a plain sum at every close. A position is looked at when it trades or has used its share. That work has
no bound for one close: an account that keeps halving a nearly spent limit has all its positions filed again each time.
