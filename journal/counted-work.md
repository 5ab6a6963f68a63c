# Counting work and memory

## One meter

Each bound on a block's work was a constant with a counter of its own, and some counters were swapped or reset so that one phase could not starve another. They are now
shares of `Work`, in one table. That changed no result. One pool that phases draw on in turn was dropped on paper: whoever comes first starves the rest.

A table of shares does not by itself stop uncounted work. What does is that every operation but a cancel counts towards its account's rate limit, and
counts more if it looks at many stakes or orders. A cancel-all is never refused. But it counts, and repeats cost nothing until the account has placed an order again.

| Case | Rules 3 | Rules 4 |
|---|---|---|
| 100,000 cancel-alls by a maker in 250 markets, once the block's removals are used | 7.3 to 22 s | 22 to 23 ms |
| A million | Not run | 123 to 140 ms |
| A page of 5,000 accounts with 250 positions: the first after a price | 55 to 59 ms | 51 to 75 ms |
| Each further one | 40 ms | 0.3 to 0.7 ms |

`cargo bench -p kestrel-exchange -- --stalls --rules N`, three alternating runs on a very busy machine. The first page still sums every stake that is short of margin. Ending a page
by its work would tell a stranger how many stakes private accounts have.

Changes of viewers kept two rows each until the boundary. They now keep one row an account. Dry runs gave each sender a fiftieth of the thread and all a tenth, so six
senders left nothing. Their shares now shrink as they multiply.

## Memory

A dollar of gas bought 10 MB of every replica for good.

| Who pays a deposit | Verdict |
|---|---|
| The call's sender, refunded to whoever frees | A program could make its callers pay for storage, free it, and keep the money. No grant covers that |
| The sender, out of its gas escrow | Every existing call's limit would be too low |
| The program, out of its margin | That is its users' money |
| **Anyone, beforehand, for a deployer** | Chosen. No call moves money, and whoever finds a program full can make room |

The free share is by deployer, not by program, since copies of a program are cheap and only the operator opens other accounts. Counting starts at the activation, which so needs no scan.

195 kB of nested blocks kept 11 MB of allocations. That was not the code: the interpreter keeps its translator's buffers for the next module, and each program has an engine of its own.
A translation that fails frees them, and that module now keeps 6 kB. The worst shape tried, nothing but calls, keeps 12.5 times its size, where 8 are counted.
