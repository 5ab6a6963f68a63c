# Generating the reference

## The problem

The manual had grown to 110,000 words, and much of it was tables that restated the code. Only the table of messages had a test, and that checked bytes, not meanings.
The copies had drifted. The page's `RateLimit` lacked a cause that the code's message names, the report's table lacked `null_venue` and `spins_per_us`, and the comment on `Alarm` gave
`short_archive` as an example of a name that is really `archive_short`. The flags of most commands were on no page.

## The choice

`crates/testing/reference` writes six pages, and one test compares them with the saved ones. `cargo reference` rewrites them. Facts that only the pages had were moved into the doc comments.

| Question | Chosen | Passed over, without being built |
|---|---|---|
| Types | `syn` on the source. | Tracing `serde` gives true shapes but no comments. Rustdoc's JSON needs a nightly compiler. |
| Commands | clap's model, handed over by a unit test in `main.rs`. So no further test binary is linked. | `--help` prints the values of environment variables, and would have to be parsed. |
| Alarms | A list in the comments of `Trouble` and `Alarm`. The generator looks for the places that raise one, and fails if the two sets differ. | An enum would let the compiler check it, but touches every place that raises one. It is the better design, and was left because a release was being closed. |
| Gas and budgets | They stay written by hand. | They are formulas and prose, of which the constants are a small part. |
| The journal's index | It is rewritten, but never compared. | A comparison would make each new entry need a build. |

Source is not the encoding: `Fill` has its own `Serialize`, and two fields have `serde(with)`. So `crates/types/tests/messages.rs` still encodes messages from the page's tables alone, and
has the real types read them. It now has 489 vectors instead of 368, since more queries are described.

## What went wrong

- Types are found by their bare names, and two structs are called `Held`. The second is only in the reply to `Holdings`, which is not described.
- Types that a macro declares are invisible to `syn`. The generator reads the bodies of `unit!`, `columns!` and `phase_keys!`, but not that of `some_of!`, so the reply to `Profile` is not described.
- An error's message followed by its comment mostly said the same thing twice. Now the comment wins, and the message stands in where there is none.
- The first search for alarms missed `hash_differs` and `replica_behind`. The comparison with the list showed it. A new alarm that is raised in a new way, and is not listed either, would go unnoticed.
