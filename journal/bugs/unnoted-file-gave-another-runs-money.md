# Custody and statements gave the money of another run, from a file that no replica had noted

Fixed for custody and statements. Open for plain lists of records, as `tests/known/records_of_another_run_that_no_replica_noted.py` shows.

## Found by

A trial of the documents' limits.

## How it showed

A store had the first file of a trial run, and the real blocks had aged out under a release that kept no notes. The custody feed gave the trial's deposit of 777 and not the real one. It exited with 0.

## Cause

Files were held against the archive and the notes, and neither knew these blocks. Nothing held them against the state.

## Fix

The state remembers every reference, with its block and its money, and the sum of all movements. So each line of the feed that has a reference is looked up before it is printed, and a feed that
is read from the venue's beginning must add up to the net deposits. A statement must now lead on to the account's next balance, or to what the state says that it holds.

The first version of the sum failed for ever on a venue of rules 1 that was activated with nothing but a fund, as a further test found. Such a feed opens with the activation's `Lineup`, and is now not summed
(`money_from_before_the_feed_began_does_not_pass_for_another_runs`). If 0.3.0 activated it there is none, and only `--after` or `--day` reads it.

What lost:

- Setting aside all that a store has when a folder of 0.2.0 is upgraded. That folder may be a replaced disk's or a restore's, whose store is right.
- Holding a file against its peers' copies. They all have the same file, since they all ran the trial.
- Holding it against its neighbours' times. The last file of another run is followed by a pause of at least 10 s, so this would catch every such run. But so is the file before one outage in a hundred, and nothing
  tells the two apart. A pause of a day would put 8,640 true files in doubt, on every replica, and again after each lost disk.

**Still open:** `records show`, `explain`, old fills over HTTP and tools that read the files give such a file's rows. So does the statement of a day that lies wholly within the other run, together with its next balance.

No rule can close that. Take two venues of 0.3.0 whose first 100 blocks have aged out:

- In A, two accounts trade a lot back and forth at 100, without fees. The file of those blocks is F, and an outage follows it.
- In B, that was a trial run. Its data folders were deleted, but F stayed. The real run used A's outage for its own first 100 blocks, and traded the same lot at 101.

From block 101 on both do the same. Once the sessions and the order's times are forgotten, their states, logs, archives and stores have the same bytes, so a build answers alike in both. F is right in A and
wrong in B. Giving no file without a note is the only safe rule, and it would take all the history from every venue that is upgraded. Any other check, like the two above, can catch only some wrong files.

## Test

`custody_and_statements_fail_on_a_file_of_another_run_that_no_replica_noted`.

## Cost

One small query for each line of the custody feed, 32 at a time. A statement reads on to the next balance, which comes in the next day's first minutes. It fails only after it has printed its lines.
