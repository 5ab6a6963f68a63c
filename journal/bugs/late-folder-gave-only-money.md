# A late folder gave only money

**Found by** a fault run, and listed as a known issue.

**How it showed.** A key that was revoked in a folder's last 15 s still worked after `replica --abandoned`.

**Cause.** Only the folder's movements were noted in the store of records.

**Fix.** Its changes of rights and its revoked keys are noted too, and offered with what the records tell.

**Cost.** Two more kinds of small file in the store.

**Test.** `a_late_folder_takes_rights_away_too`.
