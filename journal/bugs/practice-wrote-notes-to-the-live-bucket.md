# A practice restore wrote notes to the live bucket

**Found by** an independent test of restores, on processes.

**How it showed.** A practice with a single backup kept the live `--records` by mistake. The live venue's next restore took the practice's withdrawal from the real account.

**Cause.** Only the recorder asked whether replicas at other addresses use the store.

**Fix.** `restore` refuses such a store, and a replica writes no note or summary there.

**Test.** `a_store_takes_no_note_from_replicas_at_other_addresses`.
