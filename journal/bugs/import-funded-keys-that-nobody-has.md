# An import funded accounts for keys that nobody has

**Found by** following the manual of 0.7.0 as a new operator would.

**How it showed.** `admin import accounts` opened and funded accounts for the zero address, a public key of zeros, an address whose capitals failed its checksum, and another account's own address. A dry run of markets showed no terms, so a fee of 5% that was meant as 0.05% passed unseen. A file over the daily cap was refused without a row or a total.

**Cause.** Keys were checked only for their length, and the table had only names.

**Fix.** Every command that takes a key refuses zeros and a wrong checksum. `import` and `open-account` also refuse an account's own address. The table shows each market's terms and each account's deposit, and the refusal names the first row over the cap and the total.

A file is also refused if all its references of over 15 digits have only zeros after those, three or more in all. A reference that has lost its leading zeros still looks like any other. It can open no second account, since its owner already has one.

**Tests.** `no_account_is_funded_for_an_owner_that_nobody_can_sign_for`, `what_a_spreadsheet_has_added_or_mangled_is_refused_with_its_cause`, `an_import_is_checked_whole_and_adds_nothing_twice`.
