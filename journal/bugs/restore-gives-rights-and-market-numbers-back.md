# A restore gave a removed viewer its right back, and a market's number to another

## Found by

An independent test of what a restore does to keys, and a search for others of the kind.

## How it showed

A viewer that was removed after the backup read the account again. ETH was listed after the backup, and its number then went to SOL,
so a bot traded the wrong market. Likewise a halted market opened, a paused program ran, and an account got back limits that had been taken away.

## Cause

A restore made amends only for keys and account numbers, and a viewer's removal left no record.

## Fix

`Amends` has each right's last known change, and the number of markets. A right that was last taken away is taken away again, and none is ever
given. Under rules 4 a change of viewers tells the venue's account a `Memo`, which the records keep. A lost market's number goes to a settled market.
- Keeping every withdrawal, and not only the last change, would halt a market for a halt that had ended.
- Listing the lost market again keeps its number's meaning, but a restore could then not undo a wrong listing, since a name is taken for good.
- Other settings stay abandoned, since a restore may be meant to undo one, and new margin rates would liquidate the backup's positions. `restore` names them.

## Test

`rights_that_the_records_know_as_taken_away_stay_so_and_a_markets_number_stays_taken`, in `crates/kestrel/tests/promises/backups/rights.rs`;
the model's `a_restore_that_makes_amends`.

## Cost

A new event in rules 4. A lost market is listed again under a new number. A borrower that repaid and then hid after the backup has its loan back, and must show
itself again. Under rules 3 only an `--abandoned` folder tells of a viewer.
