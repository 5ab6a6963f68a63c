# Each seal checked every restricted account against every upgrade

**Found by** a review of the code of 0.7.0.

**How it showed.** Closed accounts stay frozen, so they add up. With 10,000 of them and 30 funds' upgrades, which one customer may announce, a seal made 300,000 checks and took 16 ms in a test build. Both numbers can be a hundred times larger.

**Cause.** Storage is hashed, so the venue could not list a fund's holders. It looked each restricted account up in each fund, and also walked every account that had ever called a program.

**Fix.** Storage keeps the keys of shares in order, and an upgrade looks once at each holder of its own fund. That seal now takes 0.2 ms. No result changes. Remembering each fund's last answer was the other way, but a customer could have had it forgotten at every seal.

**Cost.** About 20 bytes for each row of shares.

**Test.** `a_seal_does_not_check_every_restricted_account_against_every_upgrade`.
