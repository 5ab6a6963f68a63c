# The alerts for feeders and for debt could not fire

**Found by** an independent reading of the shipped Prometheus files.

**How it showed.** No feeder was scraped. `bad_debt` raised no alert while the fund was positive but could not return what it had withheld.

**Cause.** The example had only the gateways' job, and the general rule left `bad_debt` to one that looks at the fund's sign.

**Fix.** There is a job for feeders, with an alert for one that is down, and the general rule covers `bad_debt`.

**Test.** The last case of `deploy/alerts.test.yml`.
