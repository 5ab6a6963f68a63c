# Schemas, traces, and projects that travel

## The problem

In a trial as a new author, a quote was `u8:2 u16:1 u32:5 u64:1000 u32:10 bool:false`, and Python packed the same bytes itself. An `expect` gave only "the program panicked".
A refusal did not name its order, and a failed dry run dropped its events. `program new` wrote a path of the machine that had built the binary.

None of the designs below changes a rule of the engine. Options without figures were judged on paper, and not built.

## Schemas

| Option | Verdict |
|---|---|
| A row of the state, with an operation to set it | It is a new rule, and can disagree with the code after an upgrade |
| An export of the deployed code that returns it | Every start would pay for its functions and data |
| A derive of our own that makes a constant | It needs only one build, but is a second derive to keep in step with Borsh's attributes |
| **Borsh's derive, run in a second build, and stored in a custom section** | Chosen. Custom sections were always ignored, and the code's hash covers them |

Borsh calls its own description unstable, and it can refer to itself. So the build turns it into trees in a format of ours, whose size and depth are easy to bound. Bytes alone do not bound the work, since
an array of 2³² empty values takes none. So values are counted too.

A first plan decoded every receipt by the present schema. That gives a wrong answer for a receipt from before an upgrade. The state does not say when code changed, but the records do, and they are asked only for programs that have been upgraded.

A `cfg` inside `schema!` warned in every author's crate, and an `allow` around it did not help. The `cfg` now chooses between two macros in the library.

## Traces

Running the call again on the matching thread would have been simplest, but would refuse every call of over 20,000,000 gas. So the recorder travels with the dry run's own snapshot, through planning and settling. Other calls pay a test of a null pointer
at each host call that is a message.

The first table of rights showed a sender every step on its own account. But a lender can try to take a borrower's debt from the sender, who grants nothing and reads the amount in the trace.
So a call that reverts shows no amounts, and a stranger sees only the step whose reason the receipt has anyway.

Putting a panic's formatted message into the receipt would have needed no trace. It would also have shown any stranger the operands of an `assert_eq!`. So the message goes into the unused `head` of `Abort`, and the library
marks each piece that does not lie among the code's constants.

## What it costs

| | Before | After |
|---|---|---|
| `compute`, which has the panic's note and no schema | 10,409 bytes | 10,992 |
| The example vault, with both | 117,443 bytes | 121,049 |

## Projects

Kestrel is in no registry and has no fixed URL. A binary may also run where its source is not. So the binary carries the source of the twelve crates that the library and the test kit need, and `program new` writes them out.
The build also removes Cargo's home from panics' paths, so that the hash does not depend on it.
