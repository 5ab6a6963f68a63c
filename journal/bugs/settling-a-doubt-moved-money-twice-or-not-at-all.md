# Settling a doubt moved money twice, or not at all

**Found by** an independent test of the native clients, and a trial of the documents' limits.

**How it showed.** Each after a command was left in doubt, and the user did as it said:

| Case | Result |
|---|---|
| The answer could not be printed (full disk, closed pipe) | The note was removed, and the rerun paid again |
| `replace` | It was called harmless, and bought 16 of 10. `quote` and `protect` had the same fault |
| The key came from `KESTREL_KEY` | The printed line withdrew from account 1 |
| The printed line was rejected | The first try arrived later, and moved the money |
| `open-account --new-key`, settled in another folder | "rejected", although the account was open |
| A note three weeks old | A new deposit exited 0, and moved nothing |
| No folder for notes | The rerun paid again |
| A key revoked itself | Nothing could settle it, and the cluster file kept an operator |
| A rejected withdrawal, into a closed pipe | Exit 0 |

**Cause.** There were three ways to settle (resend, repeat under a reference, just run again), and only the first
stopped the earlier request. The note's life was tied to an attempt to print, and the printed line to the arguments alone.

**Fix.** One rule for every command that sends: first *close* the earlier request, by sending an expired blank under its
identity. Only one of the two can run, and both get the answer. If the request had its effect, that answer is shown.
Otherwise the command starts afresh, under the same note, rewritten in one step. Commands that only set something do this
too, or a late `halt` would undo the `open` after it. The note goes only after the answer is out and the command's own
files are written. The printed line has full paths, and a reference or `--settle ID`, so it cannot become a new command.
A rejection that cannot close an earlier try (another machine or key) is reported as a doubt.

Options that lost:

- Resending the noted request, as before. It runs an order with a stale bound, and a dead-man time that has passed.
- Removing an old note and failing once. A script that retries until it succeeds would then pay twice after a long outage.
- Closing a reference for good when it is rejected. Users rightly retry a withdrawal under the same reference.

**Tests.** In `crates/kestrel/tests/commands/doubts.rs`: the seven from `a_command_whose_output_fails_keeps_its_answer_and_a_rejection_fails_anyway` on.

**Cost.** Cancels and settings now write and remove a note, which is three syncs. Settling a request that never ran takes
two blocks more, and leaves an `expired` rejection in the stream. Without a folder or a reference, money does not move.
Notes gained optional fields; each release reads the other's.

**A fault in the first version of the fix,** which an independent test of it found: a retry that could not rewrite its note removed it, as if its request were known to have done nothing.
For a movement tried with another key that is not known, and the next retry drew a new reference and paid twice. A movement's note now stays when it cannot be rewritten, and outlasts a refusal
unless its reference is known to be unused. The test is `a_retry_that_fails_keeps_the_reference_of_money_that_has_moved`.
