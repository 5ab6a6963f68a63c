# An upgrade in doubt was not found once its line gave other code

**Found by** an independent test of the command line across releases.

**How it showed.** 0.5.0's `program upgrade --example vault` could not print its answer. With this release's command line, the advised `--settle` line said that the doubt was settled, and the plain line announced a second upgrade.

**Cause.** A note is named by the request, code included. Only `program deploy` also looked for notes with other code.

**Fix.** `program upgrade` does so too, among the notes for the same program.

**Test.** `an_upgrade_in_doubt_is_found_although_its_code_has_changed`.

**Cost.** After a doubt, an upgrade to other code waits until that doubt is settled.
