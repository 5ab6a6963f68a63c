# Did the tests get looser after 0.4.0?

A model that wrote none of them read the changes since `5452e1cc` to the simulator, the checker, the scenarios, the fault tests and CI. For `e45d26d1..c59e15a3` it followed up the findings of an earlier such review.
It did not read the reference model, the tests of single rules and programs, or the test files that were deleted. No limit, timeout or range of seeds had been relaxed.

## What had got looser

| Check | How | Now |
|---|---|---|
| Archives at the end of a run | After a continuous restore, one `TooOld` excused a replica's whole stream. Ageing had always done that | The replica must give every item from the block at which the restored archive begins, or with ageing from its last unbroken run of blocks. A ready replica's records are searched in both cases |
| The mix of storms | A tenth of the seeds had lost changes of members, upgrades and trusted disks, and continuous restores took the place of up to 60% of the ordinary ones | An eighth of the seeds restore from the continuous backup, and no others do. A batch has 460 seeds, so about 400 have the old mix |
| `Approve` and `Proposed` | Any event passed as an approval's result, and a customer's operation could be answered with a proposal | The result must fit the proposed operation, which runs once and for another key. Only the venue's account has proposals |
| The order of a taker's fills | A block could tell them out of order in any history | Only under rules 5, while a market holds takers |
| The script of a lost site | It no longer drew the narrowest window for the log, which clients can outrun | A second script draws any window, and must break no promise. The slow leader's script already had its small pieces back |
| The script of five damaged logs | It missed its planted bug, since a checkpoint covered much of the damage | It also runs with no checkpoint, and 9 of 50 such seeds catch that bug |
| Three planted bugs | They named only a line's number, so they applied anywhere, and one no longer compiled | Each has a line of context |
| `--ops-per-block 0` | Its refusal before rules 5 had lost its test | It is tested under rules 3 |

## What stays

A [later review](review-of-the-fixes.md) went through these again.

- A replay lets order ids run ahead of the model's under rules 5, since resends use ids up and no history shows them. The differential tests compare them exactly.
- The simulated operator mends a founder whose tickets differ from those of the running history (`392a21ab`). That is still a violation unless some founder drew twice, and a second draw is one unless a fault caused it.
- Tests in which a restore refused a backup's last entries now assert that those entries grant no right. The written rule changed, and they still show that no stranger gets in.
- The rolling upgrade with 0.4.0's clients holds no takers, since that checker does not know rules 5. A second run, with this build's clients, holds them.

## The larger gap

The storms sent none of the operations of rules 5. Their first 64 seeds with those found [unreadable checkpoints](bugs/unsorted-tables-spoilt-every-checkpoint.md) and
[mismatched results](bugs/custody-steps-counted-as-results.md). Later ones found that the checker expected an upgrade's call in its owner's stream, and that the model told of three statuses where a restore sets only the strictest.

The new requests come on top of the old ones, so they thin nothing. A third of the seeds have none, because empty blocks and small states reach other paths.
Each feature has a line in `expected.txt` for an effect that the default run must see, so a workload that is only ever rejected fails the test.

## A second reading

Another model that wrote none of them read the changes to existing tests, the checker and the simulator in `97e07590..eb6e69d8`, but for the reference model and the simulator's workload.
No limit, timeout or range of seeds had been relaxed.

| Check | Finding | Now |
|---|---|---|
| An upgrade's receipt | Any account that had announced an upgrade could get the receipt of another's | Every receipt must be in the stream of its call's sender. A lost one is left to the replay against the model |
| The wait before a skip | Its two unit tests went with `orderer/skipping.rs`, and nothing showed directly that the wait ends | Both are back, in `archivist.rs` |
| `the_clients_of_a_dark_site_leave_it_without_trying_its_other_gateways` | It could fail by chance. After a stall of 250 ms in its set-up, the other site already counted as dark | It forgets the set-up's dials |
| `new_code_that_answers_nothing_keeps_no_supplier_from_the_cash` | Enforcing may fail for any reason, where it needed one message. The pool now asks the new code, so that message is gone | Unchanged. The amounts are as exact as before |
| The script `HastyCheckpoint` | It misses a checkpoint that does not wait for the archive | Unchanged. `a_fetched_checkpoint_is_installed_only_once_the_archivist_has_synced` tests that wait |

Twenty runs with random pauses missed the chance failure. Delaying one chosen system call in each run found it, with `strace -f -e inject=clock_nanosleep:delay_exit=300000:when=2`.
The native client's tests of dark sites passed 145 such runs.

The tests of a restore's transfers and heirs, of a resent transfer, of the TWAP's wake-ups, of a ladder that breaks a limit, of guarded calls and of rests follow changed behaviour, and assert it as exactly as before.
The itinerary's tests no longer ask that a round ends where it began, which is no longer the rule. They still ask that it tries every gateway.

### Deleted test files

Since `5452e1cc`, these went other than by a move.

| Files | Reason |
|---|---|
| Seven scripts in `tests/known` | Their bugs were fixed, in `eab8ae30`, `98bea0ba`, `20fa552e`, `cf6b62b3` and `fbb8eaaf`. Each of those added tests of the right behaviour |
| `status_1.rs` and its saved status | Protocol 1 is gone |
| `offline/contest.rs`, with one unit test | Its code is gone |
| Parts of the saved folders of 0.4.0 | They were made again with the released build |
