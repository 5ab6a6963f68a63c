# Sessions from the future left free permanent records

**Found by** listing what the venue keeps for a customer, and then a test.

**How it showed.** One key opened 12,000 sessions, each another 10 s ahead, and left as many permanent records.

**Cause.** A restore must [learn of such sessions](fast-clock-body-left-no-record.md), and the [allowance](free-settings-filled-the-records.md) counted only operations.

**Fix.** Under rules 6 they have an allowance of their own, of 10,000 and one a block for each customer. Past it such a session is not opened. Shards admit requests side by side, and a family spans shards. So all of a block's requests go by what was left as it began, and an overdraft is paid back.

| Other way | Why not |
|---|---|
| Run the request without its record | It could run again after a restore |
| Wider stretches further ahead | A restore would shut the key out for longer, and each key would still have a bound of its own |
| The allowance of settings, with one a second | Eleven busy wallets on a host with a fast clock would use it up |

**Test.** `a_family_opens_only_so_many_sessions_ahead_of_the_time_and_any_number_of_others`.

**Cost.** A customer with over 100 busy keys whose clocks are over 10 s fast has some requests refused, until it sets the clocks.
