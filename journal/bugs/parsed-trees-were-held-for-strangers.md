# Limits counted text, but the gateway held trees

Found by a test of 0.7.0 from outside.

**How it showed.** A subscription of 1 KiB with nested brackets held 127 KB, and a waiting read of 190 KB held 29 MB. Parsing 20 MB a second of those also kept makers' leases from being renewed.

**Cause.** A `serde_json::Value` can be 150 times its text. Long messages were parsed on the threads that run everything else, first come, first served.

**Fix.** What waits or lasts is text or a typed request. A tree is built only for a bounded number of values, in its party's turn, on half of the threads that check signatures. A refused subscription keeps its place until its client has been told.

Our first try gave parsing a lane among the signature checks. Sixteen long messages then had all the passes, and a cancel still waited 1.8 s behind them.

**Test.** `test_subscriptions_and_reads_are_not_held_as_trees` and `a_long_message_is_parsed_in_its_partys_turn`.

**Cost.** A request may have 131,072 values, and 16,384 arrays and objects.
