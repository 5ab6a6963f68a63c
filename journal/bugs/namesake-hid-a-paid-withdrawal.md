# A small withdrawal hid a paid one under the same reference

**Found by** an independent test of restores.

**How it showed.** Ann withdrew 900 as `payout-1`. After a restore that did not know this, she withdrew 10 as `payout-1`. The replica that knew of the 900 then dropped it without a word.

**Cause.** A movement was identified by its reference and its kind. Founders also kept only the largest withdrawal under a reference, and never carried a stand-in over.

**Fix.** A movement is its sender, reference and contents. `naming.rs` decides for founders and latecomers alike, also for requests, their ends and reversals.

**Cost.** Findings have more fields, so founders and trusted replicas of 0.5.0 and of this build take each other for silent.

**Test.** `movements_that_share_a_reference_and_differ_all_count_once_whoever_knows_of_which`.
