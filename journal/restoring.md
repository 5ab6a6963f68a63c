# What a restore may assume

## The problem

A customer withdrew 1,000 after a backup and was paid. The records and the `--abandoned` folder both showed it. `restore` said nothing, and the customer
withdrew the same 1,000 again. Three listed issues had the same root: a restore acted on what it could not know. Without a later folder it gave numbers out twice
and let a revoked key withdraw. For a backup's last entries it tried to infer who had really drawn each number, and was wrong in both directions: it
let one customer take another's deposit, and refused a sound backup with advice that dropped acknowledged entries. That inference, `contest.rs`, had been mended three times.

The options below were reasoned through, and only the chosen ones built. They differ in which answers are right, not in a figure.

## Money

| Option | Why not, or why |
|---|---|
| Only list the withdrawals | The operator has no way to debit an account |
| Replay deposits and withdrawals both | A wrong deposit is a usual reason for a restore |
| Debit each withdrawal in full | Deposit, then withdraw, is the common case. The account goes negative, the fund covers that, and the resent deposit pays the customer twice |
| **Take what is free, and have the account owe the rest** | Nobody is liquidated by it, and the resent deposit settles it. One row for each such account |

An independent test found a way round that. A restored order held the margin, so almost nothing was taken. Its owner then moved the order to a friend's advantage, and the friend
withdrew the gain. So an account that falls short loses its orders first, and while it owes it may only cancel and reduce.

A retaken withdrawal has no `Custody` event, since a custody system pays every one that it sees. The feed's check of its total adds them back.
Before rules 5 only a request can take money, and that is told to custody. It has the same reference, which custody must already match after a restore.

One withdrawal can be told by the records, by a folder, by the backup's last entries running again, and by an earlier restore. All are given one name, the
reference or else the request's id, and the table of references removes the repeats. Rules 5 reserve the made-up names: otherwise a customer could use one up in advance.

The hold is one flag for the venue. Consent to the unknown is asked at its release and not by `restore`, for two reasons. Only the sum of the founders' knowledge
says whether anything is unknown, and trading need not wait for custody's books. Older rules cannot hold, so there `restore` itself asks.

## Money that comes to light later

At first only founders could take a withdrawal again, and [what others knew was lost](bugs/late-withdrawal-came-back.md). Now any replica offers the leader those that its state lacks.
With a reference that is simple, since the table of references removes repeats. The hard part is one without: its request may have run in this history too, among a
restore's last entries or because this backup is later than another restore's.

| Option | Why not, or why |
|---|---|
| Ask the sessions, as founders do | A restore shuts out every earlier session, so afterwards all requests look spent |
| A row for every withdrawal | Dust could grow the state without bound, and earlier rules left no rows |
| Rows for a restore's last entries only | Misses a request that this history kept, and another restore ran or took again |
| **Look in the history's own records** | Needs no state, and holds under any rules. It waits for the file with the restore's last entries, and takes those to span under 100 blocks, as the records already do |

Folders are moved and deleted, so their withdrawals are noted in the store of records. A note has the block of each, and no verdict, since the next restore may keep other blocks.

## Transfers as debts

A restore keeps withdrawals but abandons trades and deposits, so a payer may lack the money that it had sent. Transfers at first waited until they fitted, and [money left twice](bugs/restore-dropped-transfers.md).
The options below were weighed by argument, and only the last was built.

| Option | Why not, or why |
|---|---|
| Keep whole transfers waiting for good | The payer withdraws all but the last unit. Transfers in a circle wait for each other |
| Credit the receiver at once, and let the payer owe the venue | The loser of the abandoned trades has its money back, and the receiver has it too. Both withdraw |
| Net everything into one balance for each account, and pay claims from one pool | One payer's default would fall on receivers who never dealt with it |
| **A debt from payer to receiver, paid as money becomes free** | No money appears, and each account's worth is a plain sum of its movements, in any order. So a latecomer needs no rule of its own |

The debt counts in what the account owes, so the order path needed no new check. A circle cancels when the debt that closes it is added. That costs one search of the debts that the receiver leads to, and it
lets collecting end, since money then only flows one way. The venue's own claim comes first, because that money has already left.

A lasting debt was once rejected, since it locks a payer that passed on a wrong deposit. But one that withdrew such a deposit is locked too, and a transfer is final. The objection holds only between a master and its
sub-account, so those debts end at the release, unless their receiver owes.

A reversal is taken whole. Taking just what it had recovered would need that amount in the entry, and would credit the rest of a deposit that the operator has called wrong.

### Searching for circles

The first search followed every debt that the receiver led to, once for each transfer, in the replicated table. All transfers are debts until the last is added, so even solvent payers made that slow.
Now accounts stand in a line with payers first, and a search stays between the two ends of a debt that points backward. It runs on plain arrays, and keeps its path and dead ends after each circle.
The debts that are left are the same. A stand-alone copy of both searches took this much processor time for 100,000 random transfers:

| Accounts | First search: transfers done in 4 s | Now: all of them |
|---|---|---|
| 1,000 | 38,400 | 0.3 s |
| 10,000 | 23,600 | 2.0 s |
| 30,000 | 42,800 | 5.9 s |
| 100,000 | All, in 0.1 s | 2.3 s |
| 10,000, each dealing with ten hubs | 21,800 | 0.7 s |
| 100,000, each dealing with ten hubs | 19,500 | 3.9 s |

The first search slows down as debts gather, and was not run to its end. Where debts hardly connect, moving accounts along the line costs more than it saves. The changes were not timed apart.
Cancelling all circles in one pass at the end should be quicker still, but leaves other debts where circles overlap, and was not built.

## Numbers

| Option | Why not, or why |
|---|---|
| Open some thousands of empty accounts | No bound is sure, and each costs a row and a daily balance. Used under older rules, which allow nothing else |
| A floor from the time, as order ids have | 32 bits give two accounts a second, and an import opens thousands |
| A hash table from numbers to slots | A cache miss on every order, in six tables |
| **The generation in the top 7 bits, the slot in the rest** | A mask finds the slot. Numbers keep the order of slots, and so do state rows and shards by remainder |

An order in the book had only 24 bits for its account. The generation went into the spare top bits of its first id, so the node is still 56 bytes.
The order path gains a few register operations and no memory access. Cachegrind counted the instructions of the machine's `speed` example in the dev build, with no calls, for two seconds of
150,000 operations: 13.32 billion before the jump in numbers and 13.28 after. With 50,000 they were 11.47 and 11.44. Those totals include the set-up and making the traffic. The release build was not timed.

I first counted generations from the numbers that the records show. A history that dies within 15 s shows none, so stores now also note every history that they have shown.

Markets cannot jump: the HTTP API names a market by its place in the list, and deployed programs bisect for the last one. So 16 numbers are used up, and only when
the restore cannot tell how the venue ended. Each listed market adds to the gas of a margin check, which is why it is not more.

## The last entries

| Option | Why not, or why |
|---|---|
| Infer who drew each number | It needs records that may be gone, and was wrong in three known ways |
| Refuse the operations that grant a right | An acknowledged opening would lose its deposit, and its trades |
| **Run them, and then take away what they granted** | The difference of two rosters. Nothing is lost, and the operator gives an account back with one command |

The only evidence that still counts is exact: another log of the same history has the entry, and knows it to be committed.

## Limits

A limit that only refuses new risk keeps its stricter value, as a halt does. Maintenance and backstop margins go back and are listed: the restored positions are older
than the change, and a mistaken margin that liquidated everybody may be the very thing to undo.

## One start

The node and the simulator each had a driver for empty, restored and trusted folders. The two wrote in different orders, and only trusted folders were marked before their log
changed, which caused [a bug](bugs/restored-log-is-called-damaged.md). Now one state machine serves both programs, and both kinds of folder go through one step that writes the log.

I considered going further, and letting one restored folder write for all, as the best trusted one does. That would have removed the founders' agreement. But losing that one disk
before the others had its log would undo the restore, where today any majority is enough. So founders still all write, and `--trust-disk` differs only in how the folder is chosen.

The price of deciding from the state is one more replay in `restore`, and one at the first start.
