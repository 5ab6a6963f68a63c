# One stale folder made a restore keep earlier rules

**Found by** an independent test of restores, before release.

**How it showed.** A voter stopped after a backup of rules 4, and a customer was then paid. The restore got only that voter's folder, kept rules 4, and never held withdrawals. The customer was paid again.

**Cause.** A restore keeps earlier rules if it knows that nothing needs the newest. It took any folder's end for the venue's, although the hold had learnt to ask for most voters' folders.

**Fix.** Both ask for that.

**Test.** `only_the_folders_of_most_voters_show_that_earlier_rules_will_do`.
