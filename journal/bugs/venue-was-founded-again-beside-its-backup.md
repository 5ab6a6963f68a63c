# A venue was founded again beside its continuous backup

**Found by** an independent test of start-up, on processes.

**How it showed.** After a trial run, the data and the records were wiped, and the venue was founded with its old cluster file and `--backup-to`. It shipped nothing, and after a loss of power it waited for a leader with the trial's last block.

**Cause.** Only the records could tell a founder that the venue had run before.

**Fix.** An empty replica with `--create` asks its stores as one in doubt does, and founds nothing if they show a block.

**Test.** `no_venue_is_founded_again_beside_its_continuous_backup`.

**Cost.** A backup that hangs delays a founding by 5 s, and then says nothing.
