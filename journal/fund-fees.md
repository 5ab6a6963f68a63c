# Fees, ladders and standard requests for funds

## The problem

A vault written from the guide had to pay its fees in cash, since `Fund` could not mint. Each requote lost its place in the queue, and one crossed post-only level reverted the call and left the old quotes up.
A depositor's holding showed only in a dry run of a command that each program spelt in its own way.

## Fees

| Option | Verdict |
|---|---|
| A high-water mark for each holder | Not built. Shares would differ by holder, so pledges, transfers and the lender's one price would all have to carry a cost basis |
| One mark, averaged on each deposit | Not built. A deposit below the mark lowers it, so old holders would pay again on a recovery, and a manager could arrange that |
| Minting only at fixed dates | Not built. A leaver before the date passes its fee to those who stay, unless exits mint too, and then the manager can exit with an atom |
| One mark, minted before every deposit and exit, with all prices net of what is due | Chosen. Minting then changes nobody's value. It costs the manager the fee on newcomers' recovery, and lets it collect at any peak |

The mark is kept as a pair of assets and shares, since a scaled price would either round or overflow after a gift to a tiny vault. Fees are computed in shares, a million to the atom, so frequent calls cannot round them away.
The mark moves even if the fee rounds to nothing, or the next large deposit would pay for that gain.

Charging on the worst equity under a small doubt looked safer, and is not: shares change hands at the marks, so the uncharged part would fall on newcomers. Fees use the price that holders can leave at, and are refused with it.

A fund that was founded without fees takes no step for them. Late gas, with the calls of `tests/vault/gas.rs` in 250 markets:

| | Deposit | Served redemption | Rebalance |
|---|---|---|---|
| Before | 21,280 | 26,132 | 246,132 |
| Without fees | 21,280 | 26,156 | 246,132 |
| With fees | 25,754 | 30,630 | 246,132 |

Most of the 4,474 is two reads and two writes, of the rates and of the manager's balance. Keeping the rates in `State` would save one of each, but every fund would then write 80 more bytes.
The 24 tell whether a queued request counts in its holder's holding. Counting those of `deposit_and_queue` too would have added a read and a write to both of the benchmark's calls.

The first version left fees that were due out of the manager's own holding. The property test found that at its first seed.
It also fails on each of four planted bugs: no minting before a deposit, none before an exit, a mark that follows the price down, and minting on a doubted mark.

## Holdings

A replica could value holdings straight from storage, even in a paused vault. But programs keep their totals where they like, and the fee formulas would be written twice and frozen into the venue.
So a replica only finds the funds in which an account has shares, by rows that 0.4.0 wrote alike, and each fund values them in a dry run as that account. No rule of the engine changed.

Standard requests are opt-in. Were the library to take them by itself, they would bypass a program's own rules, such as its queue or a list of depositors.

`vaultTransfer` waits for its receipt, unlike `kestrelCall`. Clients take `ok` to mean that the money has moved, and a lock-up is found only when the call settles.
