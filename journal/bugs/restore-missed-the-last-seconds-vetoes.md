# A restore missed the vetoes and closings of the last seconds

**Found by** a test of 0.7.0 from outside.

**How it showed.** An owner vetoed a recovery, and the operator closed an empty account. Three seconds later the data
folders were lost. `restore` advised running the vetoed recovery again, and the closed account took deposits.

**Cause.** The notes of the last seconds kept the events on a list of their own, and closings and recoveries were
added only to the list by which a restore reads events. Both lists ended in a wildcard. An old folder had the same gap:
its state was compared for rights and settings, and told of a veto or a closing only as far back as its archive went.

**Fix.** One table says what each event means to a restore, and has no wildcard. A state's roster has its closings and
recoveries too. The advice to begin a recovery again now names the veto, which a restore without old folders can miss.

**Tests.** `a_restore_learns_of_a_veto_and_a_closing_from_the_notes_alone`,
`a_restore_advises_no_recovery_that_events_or_an_old_folders_state_show_to_be_vetoed`,
`an_old_folders_state_alone_keeps_an_account_closed`.
