# A stopped TWAP job left too much gas money with the program

**Found by** a second reading of the tests, which put late slices back into the test of costs.

**How it showed.** A job whose slices had come late was stopped. The program kept 2,580 atoms beside 4,120 of gas, where the test allows half.

**Cause.** A job's last wake-up had been given the gas to schedule another slice. Nothing runs after it, so the program keeps what it does not use. The test had been changed to pass time evenly, which hid that.

**Fix.** `stop` gives that wake-up only the gas for a refund, and owes the user the difference.

**Test.** `a_job_costs_little_more_than_its_gas_whether_it_fills_or_not_or_is_stopped`.
