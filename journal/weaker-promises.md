# Promises that had got weaker by 0.5.0

A model compared the manual of 0.5.0 with an earlier list of its promises. It found 33 that were weaker or gone, and 32 contradictions.
Another went through both lists for 0.6.0, by reading the manual, the code and this journal.

## Stated again

The code still did these, and only the manual had dropped them.

- A deposit to account 0 is refused, and guards that a command does not name stay.
- The vault's `rebalance` never trades with itself.
- `up` survives a kill at any step, and edited files may be UTF-16.
- No replica starts from a backup or an unfinished restore.
- On SIGTERM a leader waits 2 s at most, and a follower 150 ms.
- Pending liquidations are the failing accounts.

## Still weaker

| Now | Why |
|---|---|
| A write that lacks room waits, and does not stop its replica | [A pause is a fault that the system already bears](records-room.md#a-full-volume) |
| Without a majority, reads and logons fail too | [They could be of the past](bugs/reads-from-the-past.md) |
| `--trust-disk` takes a majority, and begins a timeline | It can lose acknowledged orders, so it is [a restore](restoring.md) |
| A fourth set of diverged data replaces the third | [It kept its replica down](bugs/fourth-divergence-keeps-a-replica-down.md) |
| An expired order can run after an outage | [No fix is possible](bugs/expired-order-runs-after-outage.md). A known issue |
| The venue's time steps back only on command | [The venue's time](venue-time.md) |
| Takers match after their block's later requests | [So cancels go first](holding-orders.md) |
| Funding reaches collateral at 2,000 accounts a close, though it counts in equity at once | [Paying all at once grows with the state](trading-rules.md) |
| Deleveraging pays the shortfall, can take several blocks and can bankrupt a hedger. Levies are gone | [A levy took paper gains](waterfall.md). The hedger is a known issue |
| A wild price can worsen a liquidation elsewhere | [Waiting is at the fund's risk](bugs/mistyped-price-took-a-liquidations-rest.md). A known issue |
| Doubt about a mark grows with its age | [An old mark let money out](bugs/old-mark-lets-money-out.md) |
| A call that is cancelled after its boundary pays its gas | [Its planning would be free](seal.md) |
| An owner can upgrade a program after a delay | [Owners and upgrades](owners-and-upgrades.md) |
| A pause or an untrusted mark keeps a vault's holders in | A pause stops all calls, and a share has no value without [trusted marks](mark-trust.md). A halt is a known issue |
| An enforcer buys a pledge at a discount, at the suppliers' cost | [Selling caused three faults](enforcing-by-purchase.md). A defaulter's gain is a known issue |
| A refusal for overload may wait 300 ms | [Admission](gateway-admission.md) |
| Protocols 1 to 3 are gone, and with them rolling upgrades from before 0.4.0 | [Protocol 5](client-protocol-5.md) |
| A command that is killed just after its answer can run twice | [No fix is possible](bugs/killed-after-its-answer.md). A known issue |
| A bot's base URL holds a token | [Accounts are private](private-accounts.md) |
| A modify that names and states a `cloid` gets a new `oid` | [Bots see that on Hyperliquid](brackets.md) |
| A restart replays from the last agreed checkpoint, and the log may keep 16 GiB more | [No replica is its own witness](two-witnesses.md), and [the backup needs that log](bugs/store-outage-left-a-gap.md) |

Two are not stated again, since nobody has checked them for the whole code. One is that nothing at all on the matching thread grows with the state. The other is that `verify` prints the same for a folder and its backup.

## Contradictions

Most were a promise that left out a limit which another page had, and the promise now has it. Those that can give a wrong result are also known issues.
The code changed for others: read tokens let no action in, late movements are booked or listed, and feeders and every trouble have alerts.

One stays. After a restore, an unpaid rest between a master and its own sub-account is dropped at the release, although the changelog of 0.5.0 says that every known transfer stands. The customer's total is the same.
