# Writing a rule once, for a script and for plain code

## The problem

A [script](../docs/programs/reference.md#scripts) has no loops, and is built before any of its values are known. A vault's usual
paths fit that, and its rare ones do not: a queue with holes, a round of eight turns, a vault short of margin. Both
use the same rules, which must not be written twice.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Scripts by hand for the usual paths, and the plain program after a failed guard | Every rule twice. |
| Each rule generic over plain and deferred numbers | Authors write generics, and each rule's code is in the program twice. |
| Handles to a script's memory, handing over what is pending whenever plain code looks | Each look copies that memory out and back, and every plain host call must flush first. |
| The same handles, with each step done at once outside `finish` | Built. The library has a small evaluator, which a test holds to the venue's and to plain Rust. |

No place is written twice, and a branch gives values that are joined by `Select`. Its closures are `Fn`, so the
compiler refuses an assignment that would silently survive a skipped branch.

## Figures

One call with the venue stubbed out (`cargo run --release -p kestrel-examples --example cost`, on a loaded 32-core
machine): a deposit takes 12 µs before its first action, and 2.1 µs after it among 15,000 parked calls.

Gas of a vault that quotes in 250 markets (`tests/vault/gas.rs`), of which `Measure` is 12,500:

| | Deposit | Redemption with a take | Rebalance of 200 orders |
|---|---|---|---|
| Late, the first release's vault, which has no limits | 22,979 | 27,840 | 242,583 |
| Late, with scripts | 22,418 | 25,994 | 246,108 |
| Early, the first release's | 10,200 | 12,900 | 67,900 |
| Early, with scripts | 56,800 | 132,100 | 122,000 |

Early gas is the price. A redemption builds all its branches: closing, a thin book, and the deposit that an empty
queue turns it into. Leaving one out on the boundary's word was rejected by reasoning: when a queue drains within a block,
every later call would be retried.

Settling in the `speed` example, in alternating runs with 0.2.0: 34–42 ms became 23–28 in the `peak` mix, and 82–91
became 46–57 in `hot`. With real vaults it takes 60. Receipts left the matching thread in the same build, so not
all of that is scripts.

## Wrong guesses

- **That thin books are rare enough for a retry.** A retry pays again for the orders before it. Behind dust, a turn met 8,000
  orders twice and ran out of gas. Nothing after an `Unwind` is now left to `rarely`, unless over 64 positions carry a fraction.
- **That a reply's room could be guessed,** for the same reason. `Trade` is now told how many fills to give.
- **That noting an instruction in three stores, and not five, would save early gas.** It cost 2% more.
- **That a vault's first deposit could be retried.** It then took 98,000 late gas, and clients' limits of 150,000 in all failed.
