# Statements for a period

## The problem

A statement covered one account and one day, and came through a gateway. A month for 40,000 customers was 1.2 million commands, or about 60 hours.

## The options

| Option | Verdict |
|---|---|
| Walk each account's month through a gateway | Kept for one account and a family, since it needs no store and is as private as the account. For everybody it opens each file once for each account that is in it, and the replicas pay |
| Read the store once, and derive each opening equity backwards from the period's first balance | It saves reading the day before. But a fill does not say how far its position's funding had been paid before, so it cannot be undone |
| Read the store once, from the round of balances before the period | Chosen |

The walk has rules for lost blocks, for venues that are older than their records and for wrong clocks. We did not write those again.
The pass takes an account that it has not met to hold nothing, and the account's next balance tests that. Any account that fails any check is handed to the walk,
which writes its statement or says why not. `--json` counts those as `through_gateway`, and a test holds that at zero. Both share the code that follows holdings and words lines,
and the test compares their files byte for byte.

A store of an abandoned timeline adds up within itself, so the pass also asks a gateway for the last record that it has read.

Text waits in memory until there are 128 MiB, since 40,000 files cannot stay open.

## Its speed

These are processor times on a busy machine, for 5,101 accounts and 219,000 lines from a run of the benchmark. No account needed a gateway.
Wording the lines took about 4 µs each, reading the files 0.8 µs a line, and the kernel 0.3 ms for each file that it created.
On one thread that is only about three times as fast as `peak` makes lines. So the accounts of each file are now shared among all cores, and the one thread that reads sets the limit.

## The list of accounts

`admin accounts` asked for one page after another, and replicas answer between blocks. It now asks for 16 ranges of 1,000 accounts at once.
For 5,000 accounts that took 0.18 s against 0.26, once each on a busy machine. We did not repeat the 23 s that a study saw for 22,000 on crowded cores.
