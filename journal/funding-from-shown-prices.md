# Funding from the prices that takers were shown

## The problem

Where takers are held, a quote that is cancelled in the next block beats everyone who saw it. Rules 4 therefore counted only orders from before the last close.
But makers move their quotes in every block, so [funding was zero](bugs/requotes-held-funding-at-zero.md) in exactly the busiest markets.

## The sample

What matters is whether a price could be hit, and not whether one order stayed. A taker sees the book at one close, and meets it at the next.
So a sample takes the price that both had. Only this option was built; the others were reasoned.

| Option | Why not |
|---|---|
| Count every order | A bid in every other block earns half its premium at no risk |
| Let a replaced order keep its age | It misses a cancel and a place, which is what a ladder sends. And it costs the hot path |
| The lower of this close's sample and the last one | A sample is taken before the dead-man switches. A bid that one removes at each close would count, and never show in a book |
| **The lower of this close's sample and what the last close published** | Chosen. It reads a few levels of each book that is through the mark |

Two more ways to dodge takers came up while writing the rule:

- A maker cancels early in each block, and quotes again late. An immediate order in between would find nothing. So every immediate order is held, whether or not it crosses.
- A maker's bid crosses a friend's tiny offer, and so is held itself. It comes to rest after all other takers. So the sample passes over what the turns have left.

## The interval

An eighth of the premium was paid [at every interval](bugs/interval-changed-the-daily-rate.md). It is now an hourly rate.

Scaling the rate itself would lose small premiums, since rates are whole millionths: at 0.04%, a minute's rate is 0.83, and so 0. The index is a million times finer than an atom, so the payment is scaled there,
and only the rate that is told is cut. A day then costs 7,200 at each of five intervals from a minute to a day.

Intervals of a few seconds are how demonstrations and tests see funding at all, and no venue settles that often. So below a minute each still pays as an hour, and the command says so.
A separate setting for the period lost: the default would have had to follow the interval, which is the bug, or else change what every such script pays.

Both choices [proved to be bugs](bugs/funding-by-the-minute-was-untold.md), and rules 6 replace them.
