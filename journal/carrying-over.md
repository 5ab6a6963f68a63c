# One rule for what a restore carries over

## The problem

For the third time, independent tests made a restore pay a withdrawal twice, now in thirteen ways. [Each earlier fix](restoring.md) had added a case, and the cases disagreed.
Founders and latecomers each had their own test of whether a movement had run. Each version of the rules carried a different part over. The release knew nothing of latecomers.

## The rule

Every movement that any source tells of is booked once or listed, and no money leaves until every source has been heard.
The options below were weighed by argument, and only those in bold were built.

### Under which rules

| Option | Why not, or why |
|---|---|
| Under the backup's, with a case for each version | Released rules are frozen. Rules 4 can take money only by a request, which custody sees, and have no transfer to repeat |
| Hide such requests in the readers of the feed | Every reader would need it, Parquet's too, and transfers would still be lost |
| Refuse a backup of earlier rules if money has moved | That is every backup on the day of an upgrade |
| Always activate the newest | It would end the only way back past an activation, and upgrade a venue whose power had merely failed |
| **Activate the newest unless nothing needs them, or the operator keeps the old** | One path books all money. Rules change only at a boundary, so the founders log empty blocks up to the next |

The endings of earlier rules remain for `--keep-rules`, because an earlier release must be able to execute that log.

### Which movement is which

| Option | Why not, or why |
|---|---|
| By reference, or by reference and kind | A customer can use a reference anew in each history |
| By history and place | One movement has many places: where it ran, where a log's last entries ran again, and wherever it was carried. The state has no places, and a resend after a restore would count twice |
| **By sender, reference and contents** | It is what the venue already promises within one history. The state has all three, so no new rules are needed |

A movement whose reference is taken runs under a stand-in, which is a hash of the reference, or of that and the contents. A stand-in is carried over like any movement, and is recognised by
hashing the sender's references. So it survives the loss of the history that had the original. Custody must treat the same three as one payment.

### When money may leave

| Option | Why not, or why |
|---|---|
| Tell the operator to start every replica first | The operator did, and a replica was still offering |
| Have `release` take custody's last cursor | It shows that something is missing, but not what, and says nothing of transfers |
| Log each replica's "I have offered all" | A new entry and a new message, and the word goes stale when the replica is given another folder |
| **Ask every member's status** | Two alarms, which the operator also sees. A silent replica needs the operator's consent |

Some evidence can always come later, in a folder that somebody finds. So the venue never says that a movement from before a restore had no effect, and never concludes from whole logs that nothing was lost.

### Who owes

A debt was one account's, so money in a sub-account or a vault was out of reach, and could be passed on. Moving a sub-account's money to its master would also feed the master's losing positions.
So each account of the customer pays the creditor directly, and is bound as the debtor is until then. The venue cannot see claims within programs. Refusing all calls locked depositors in, and allowing
all would let them give those claims away, so a debtor's call stands only if it pays the debtor.
