# A further restore advised sending deposits twice

**Found by** an independent test of restores.

**How it showed.** A lost account's money was put back without the reference that the first restore had named. The next restore listed both that deposit and the lost sum. It also said to send again a deposit without a reference that its backup had.

**Cause.** Without a reference nothing tied a deposit to its repeat in another timeline, and the backup's own deposits were never looked at.

**Fix.** A deposit that the backup has is left out, by its archive and the earlier restores' notes. Where a later timeline has a deposit of the same sum, `restore` says not to send both unless custody's books have both. For other sums it says to allow for the later deposits.
No more can be known: two equal wires and one wire that was booked twice leave the same records.

A reversed deposit at first counted as nobody's like, because it had been dropped before the comparison. So a wire that was sent again to a master, and then recalled, was advised once more, and so was a lost account's sum. Now reversed deposits are compared like any other. Where two timelines gave one wire to different customers, either may be the mistake, so `restore` names both.

**Cost.** Such a restore replays its backup once more.

**Test.** `a_sum_that_was_put_back_under_another_reference_is_not_to_be_sent_twice` and `a_plain_deposit_is_to_be_sent_again_only_if_no_earlier_history_has_its_like`, and `a_deposit_is_not_advised_if_another_history_reversed_its_like`.
