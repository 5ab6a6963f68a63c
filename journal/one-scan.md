# One scan of the archive's index

## The problem

Five readers each walked the archive's index in their own way: a stream's history, first answers, an account's activity, orders' stories,
and the records, for blocks that have no file yet. In [the long run of faults](bugs/chaos-run-collapses.md), `orderStatus` took 0.6 to 2.3 s,
and clients that wait 2 s gave up. They ask about a tag that never existed. Reading the code showed three wastes:

1. The records ignored the index of topics, and decoded every update of the account, even to find that it had no fills.
2. The gateway looked for the order's last fill with pages by time. Each 5,000 fills cost one query of the archive and up to three of the records.
3. The newest page of a topic read the index of every segment before its first page.

## Options

| Option | Outcome |
|---|---|
| One new query on the wire in place of the six | Only reasoned. Nodes and clients of 0.4.0 ask and answer the six, so for one release it would be a seventh, and the gateway would need both ways |
| Join the two stores in the replica, behind `Activity` | Only reasoned. Gateways compare two replicas' answers, and an old and a new one would differ |
| One scan under the existing queries | Chosen. No format or message changes |
| A `Scan` on the wire, in place of the unreleased query for records with their keys | Chosen too. It filters in the replica, over the archive and the store. The six stay while 0.4.0's clients ask them |
| An index of orders in the records | Not tried. It needs a new format, and would remove the limit of 20,000 fills |

## What each change gained

All times are from the development build on a heavily loaded 32-core host, so trust the counts more.

**The records on the scan.** One maker has 950,000 updates in an archive of 19.9 MB, and 95 of them are deposits. Each figure is one run of
`a_page_of_a_busy_makers_records_reads_only_what_may_have_them`.

| Page | Bytes before | After | Milliseconds before | After |
|---|---|---|---|---|
| Fills, of which there are none | 17,875,416 | 4,347 | 256 | 0.1 |
| Deposits | 17,875,416 | 1,278,721 | 233 | 25 |
| Deposits at one time | 17,875,416 | 17,721 | 257 | 0.3 |
| The first record | 1,135,183 | 15,661 | 5.5 | 0.2 |
| Every kind | 17,875,416 | 15,133,528 | 252 | 299 |

The floor is one page for each block with a match, and the first four rows are at it. The last gains nothing, since the index has no topic for keys, balances or all receipts.
Whether its longer time is noise was not settled.

**The newest page of a topic.** Ten fills from 110 segments read 36,314 bytes when every index is read. A test now holds them to within 8,000 bytes of what ten segments cost.

**`orderStatus`**, with all three changes, since the gateway's was not timed alone. These are the least, the median and the most of nine requests to a local cluster, in milliseconds.

| The maker's fills | Asked for | Before | After |
|---|---|---|---|
| 24,000 that have left the archive | An unknown tag | 311, 389, 515; in another run 604, 816, 1,019 | 226, 298, 469 |
| Those, and 24,000 newer | An unknown tag | 536, 976, 1,065 | 274, 334, 436 |

`userFills` had medians of 33 and 25 ms before, and 90 and 23 after, in the same two states. The 90 was not explained.

That was far from the floor, since up to 40,000 whole fills still went to the gateway from each of two replicas, in eight queries.

**The filter in the replica.** `Query::Scan` makes that two queries, whose replies hold only the order's fills. The store's other rows are not decoded. Its limit counts the rows that it
goes through, not those that it keeps, so its cost is bounded and two replicas agree however far each one's store has got. It was not timed by itself.
