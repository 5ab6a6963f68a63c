# Running a movement of money once, from anywhere

## The problem

A request ran at most once, but its identity died with the process that sent it. With three replicas
frozen, `admin deposit 2 1000` gave up in doubt, and the same line afterwards credited 2,000.
`open-account --new-key` left a key file for account 0. Orders and calls could double in the same way.

Only the chosen options below were built. The others were weighed by reasoning.

## What makes a retry the same

| Option | Why not, or why |
|---|---|
| A reference in the state | Chosen for money. It works from any machine and key, for good. It does nothing for an operator who gave none and runs the same line again, nor under rules 1. |
| A reference derived from the contents | Two deliberate equal deposits become one. |
| The command saves its request's identity in a file, and a later run resends it | Chosen as well. It needs no new rule, so it covers orders, calls and rules 1. It works only with the same key, where the file is, and as long as the archive has the answer. |
| Every command first settles all such files | A forgotten order would go out as a side effect of some other command. |

My first plan was a file for every command. But an old `cancel-all` in doubt would then answer for a
new one, and leave today's orders on the book. Commands that only set or remove something keep no file.

A file is locked while its command lives, so equal commands that run side by side stay distinct. What
cannot be told apart is a retry from a deliberate equal command after an unsettled one. It is taken for
the retry, and the command says so: a missing deposit is one more run, and a doubled one may be withdrawn.

## Bounding the references

An opaque reference cannot be forgotten without letting it run twice. A withdrawal of one millionth
leaves a row of about 100 bytes and up to 128 of text, and an account may send two million operations a second.

| Option | Why not, or why |
|---|---|
| Dated references, with a floor under the forgotten ones | Custody's own ids carry no date, and a repeat could no longer get its first result. |
| A fixed number for each account | An old account would lose the protection, or its way out. |
| A fee | Withdrawing all that is withdrawable would start to fail. |
| 1,000 free, and one more for each 10 withdrawn | Chosen. Real withdrawals never meet it. A million that passes through custody buys 100,000 rows, about 25 MB before the tree's overhead. |

The last is a bound and not a price: the money comes back to its owner. But only the operator can
deposit it again, and only the operator opens accounts.

## Showing the reference without breaking old clients

I expected that appending an event would be compatible. It is for storage, but a released client stops
at a variant that it does not know, and custody follows streams that newer clients write to. Putting the
reference on `Transfer` would have broken scripts that read its JSON as well. So `Moved` is an event
beside it, a logon names its version, and the gateway takes `Moved` out for version 1.

## A first `up` that is killed

References would have made its deposits safe, but not its deployments, nor a folder under rules 1. It
looks at the venue instead. The old code looked too, but too early: deployments that were still queued
were sent again, which gave 15 accounts for 13. It now waits until a request of its own has run and the
queue is empty. I had not foreseen that nodes outlive a killed `up` for long enough to make the next one
fail on their folders' locks. The test found that, and each start now waits for its predecessor.

Each trial killed `up` at random moments of its first 3 s, started it again, and counted accounts and money.

| Killed | Started again | Trials that failed or ended wrong |
|---|---|---|
| `ae043ac`, once, then a pause of 0.3 s | `ae043ac` | 5 of 24 |
| `ae043ac`, once, then a pause of 0.3 s | This design | 0 of 40 |
| This design, three times | This design | 0 of 60 |

A vault that the old code left without money, and that has been used since, is left as it is: a million
would now be a gift to its holders. Spare vaults that it deployed stay too.
