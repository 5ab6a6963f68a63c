# Three faults that the model found in new features

The reference model was extended from the written rules of brackets, custody and owners, and random histories then mixed each with restores. None of these was released.

| Fault | Cause | Fix |
|---|---|---|
| A bracket's exit stayed on a running replica, and would have gone on a restarted one | The list of stakes to review is no state, and a restart fills it with all. A review struck its own stake off, even if it had just removed an order that another bracket named as its entry | A stake stays listed when a review ends a bracket |
| A restore gave a program back to an owner who had handed it over | It takes the right away by a hand-over to nobody, which a restricted account was refused | A status bars only a hand-over to an heir |
| A late withdrawal that named an unknown account used up an update number of a known one | The quick test of who owes goes by an account's place, which accounts of two generations share | It looks up the whole number |

The first needed 255 seeds, where the test runs 100, so it has a test of its own.
