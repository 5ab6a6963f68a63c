# A second restore omitted the last deposits

**Found by** an independent random test of restores, on processes, once. A script then showed it in every run.

**How it showed.** The replicas were killed just after they had acknowledged some deposits. A first restore listed those from the old folders. The operator restored again before sending them, and named only the newer folders. No list and no log had them.

**Cause.** A folder cannot tell whether its open block was committed. A restore noted that block's withdrawals in the store, but left its deposits out, so that replicas would not list them a second time.

**Fix.** They have a note of their own, which only `restore` reads. It lists them unless they were reversed, or another source has had their block as it was committed.

**Test.** `a_further_restore_lists_the_deposits_that_only_old_folders_last_entries_had`.

**Cost.** One more small file in a store of records, which earlier releases ignore.
