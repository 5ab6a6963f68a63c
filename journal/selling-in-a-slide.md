# A pledge's discount grows while it falls unsold

**Problem.** The [auction](enforcing-by-purchase.md#the-discount) stopped at 2% of the positions. If every buyer needed more, nobody bought, and a slide took
all of a loan of 49,000. That happened even without a gap: when the loan passed its limit, the borrower could spare 4.9% of the positions, and the pool offered only 2%.

## What no rule can do

A secured loan has nothing behind it but its pledge. So whatever a buyer is given below the debt, suppliers lose, and a defaulter who is that buyer keeps.
Take one path of prices and one series of bids, sent once by an honest buyer who needs 3% and once by the defaulter's second account. The program sees the same calls. A rule
that sells to the first sells to the second. A rule that refuses both loses the whole loan if the fall goes on, and it cannot know whether it will.

So no rule is better in every case. The choice is in what must have happened before the pool gives more. A defaulter can wait and can raise the vault's leverage.
It cannot move the marks, or keep others from bidding. As a manager it can lower the value only by the vault's loss budget.

## Options

These figures are from a small model of the price formulas, without the engine, interest or fees. It gives the earlier engine runs' losses for the fixed 2% within 4%.
The loan is 49,000, on a pledge of 100,000 that is long 290 lots at 1,000. One buyer looks every minute, and buys once the discount covers its cost. A slow slide falls
0.2 a minute from 900, and a fast one 2. A gap goes to 820, and then slides fast or walks 5 either way each minute for two hours. A walk's figure is the mean of 400 seeds,
with an unsold pledge counted at its floor. A lone defaulter buys at the floor when the path ends. The cells are the suppliers' loss.

| Rule | Cost 3%: slow; fast; gap and slide; gap and walk | Cost 4.5%: the same | Lone defaulter: 820; 820 and then 780; gap and walk |
|---|---|---|---|
| Stop at 2% | 49,000; 49,000; 49,000; 8,684 | The same | 5,956; 17,324; 8,684 |
| Stop at 5% | 0; 0; 13,441; 8,427 | 0; 0; 18,600; 11,992 | 13,090; 24,110; 13,388 |
| Grow with time alone, to half the value | 3,327; 11,147; 16,773; 9,336 | 7,657; 19,332; 24,865; 13,118 | 24,504; 30,900; 17,502 |
| Auction the borrower's spare collateral | 0; 49,000; 49,000; 7,015 | 0; 49,000; 49,000; 8,099 | 5,956; 17,324; 8,684 |
| Lower the floor by half the fall | 7,169; 8,856; 14,540; 10,309 | 17,298; 17,440; 23,124; 11,832 | 5,956; 23,124; 10,937 |
| The spare, and a quarter of the fall | 0; 12,400; 17,370; 8,862 | 0; 28,095; 33,065; 9,556 | 5,956; 20,224; 9,949 |
| The spare, and half | 0; 8,856; 14,540; 8,784 | 0; 17,440; 23,124; 11,110 | 5,956; 23,124; 10,937 |
| The spare, and all | 0; 7,575; 13,283; 9,152 | 0; 12,904; 17,440; 11,719 | 5,956; 28,924; 12,195 |
| **The spare, and half, at 2% every ten minutes** | 0; 0; 16,773; 8,440 | 0; 19,332; 24,865; 11,242 | 5,956; 23,124; 10,937 |

The spare collateral costs suppliers nothing and gives a defaulter nothing, and by itself it mends slow slides. Its cost falls on a borrower who does not answer an auction in which only one buyer bids.
The sinking floor mends the rest. With a still price a lone defaulter gets what it got before, which neither a larger limit nor time alone achieves.
Half is where a further step stops paying: from a quarter to half saves 9,941 with the dear buyer after a gap and gives the defaulter 2,900, and from half to all saves 5,684 and gives it 5,800.

The other rows reach their floor in ten minutes. A gap in an old auction would then hand half of itself to the quickest buyer. At a steady pace the first ten minutes of a short loan
are exactly as before, so nothing changes where some buyer is content with 2%. We took that, though a fast slide after a gap then costs some 2,000 more. At that pace, more than half of the fall saves nothing.

The floor never goes below the part of the value that may be borrowed. A pair that borrows half of a pledge and buys it back for at least half of a lower value ends with less than it pledged.

| Also weighed, and not built | Verdict |
|---|---|
| A discount that grows with the debt's ratio | One gap gives a lone defaulter all of it, though nobody has yet refused less. |
| The pool redeems the pledge into the books | Wherever the books pay the price, anybody can already buy and redeem at a profit. Where they do not, it is the same discount again, and a manager can block it. |
| The pool redeems in kind | Its suppliers then hold the same positions in the same slide. |
| Measure the fall by the debt's ratio | Buying a part below the debt raises that ratio, so a buyer could hurry it. |
| One slide for the whole pool | A crumb of a loan that nobody wants would cheapen everybody's pledge. |

## The books

No sale may bring less than the books counted, or whoever sells its stake first escapes the loss. The ladder sums short loans at one price for a share, so the books use the highest start
of any slide. That can count too little for a while, which costs no leaver anything unless it chooses to sell its stakes.

**Wrong guess.** Asking whether a dead line was short seemed cheap. It compounded the written-off debt, and took a withdrawal with 64 dead lines from 8.0 to 9.8 million late gas, of 10 allowed.
It now asks only whether anything is unpaid. A withdrawal also valued every line twice, and so ran out of gas if all 64 died in it beside a short loan. With each valued once, the first takes 5.5 million and the second 7.5.

## Cost

`cargo run -p kestrel-examples --example cost`. The usual calls make the same reads, writes and actions, with the same late gas. Larger code adds 274 gas to a loan's 32,991, and 100 to a deposit's 64,887.
