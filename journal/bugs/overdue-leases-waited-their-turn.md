# Overdue leases waited for a budget, and their quotes filled meanwhile

**Found by** two independent tests: of hostile customers, and of a crowd that goes dark.

**How it showed.** One customer with 960 ended leases sent an empty ladder in each session, and no other lease ever ran out. Without malice, a taker filled half of 1,500 makers whose leases had run out in an outage.

**Cause.** A close ended only 5,000 units of leases, oldest first, and a late quote dated its lease at zero.

**Fix.** Under rules 6 a close ends every overdue lease. Fair turns would have cured only the first case. No budget is needed, since an end only marks the quotes, costs at most a look at each of its markets, and has been paid for by a request.

**Cost.** The close at which a crowd's leases run out takes longer.

**Tests.** `a_lease_ends_on_time_however_many_others_do`.
