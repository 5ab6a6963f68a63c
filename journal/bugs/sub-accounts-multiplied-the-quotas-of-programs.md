# Sub-accounts and wake-ups multiplied the quotas of programs

**Found by.** Independent tests of the limits, and of programs.

**How it showed.** With 50 sub-accounts, one customer:
- queued five times a sender's bound of late gas at the lowest price, and others' calls waited behind it;
- opened 1,114,095 programs with no deposit, which took 1.4 GB of each replica;
- took 1,632 of the 4,096 places for upgrades, so that three customers blocked every upgrade for ten years.

Wake-ups also stored four times an account's memory limit.

**Cause.** Each quota was counted by account, from when only the operator could open one. What does not fit a deployer's memory spills into the sender's, and a wake-up's sender is its program, so each copy brought another 8 MiB.

**Fix.** Under rules 6 the queue's bounds and price, memory and upgrades are counted by master, and a wake-up spills into its program's customer. A customer's first four upgrades need no place among the venue's, so no crowd can block them. Replicas count dry runs by customer too, under all rules.

Reservations stay under the accounts that they name, and are summed. Merging them would have let a second reservation overwrite the first. At the activation, what a sub-account had stored within its free share is forgiven. Adding it up would have left working programs over their limit, unable even to free memory.

**Test.** The tests in `crates/engine/machine/tests/machine/quotas.rs`.

**Cost.** A family has 16 MiB for free, where it had up to 816. Each boundary looks at up to four upgrades for each customer, beyond the 4,096.
