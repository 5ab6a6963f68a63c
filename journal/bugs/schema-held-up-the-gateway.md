# Reads of one receipt held up a gateway's orders for 10 s

**Found by** an independent test of hostile programs.

**How it showed.** A schema of 3 KB made two bytes stand for 13 MB of JSON, and its author read that receipt 256 times at once.

**Cause.** The budget counted values but not their names, and the work ran on the threads that serve everybody's requests.

**Fix.** Names count too, which bounds a message at about a megabyte. Receipts are decoded and printed on other threads, at which callers take turns.

**Cost.** An output with very many named fields is shown as bytes sooner.

**Tests.** `names_count_as_values_so_that_one_byte_cannot_stand_for_megabytes`.
