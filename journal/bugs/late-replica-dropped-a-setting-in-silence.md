# A late replica dropped a stricter setting, and listed nothing

**Found by** an independent test of the fix that has late replicas carry settings over, before release.

**How it showed.** The operator had lowered a market's leverage after the backup. While the one replica that knew of it was down, the operator changed that market's fee. The leverage stayed high, with no alarm.

**Cause.** Any change of a market's terms counted as a decision about all of them. And the replica made its list when it made its offer, while it was still catching up, so it took the leverage for carried over.

**Fix.** Only a request that loosens a setting decides against its abandoned values. The list is made from the state that has taken the offer.

**Test.** `a_late_replica_keeps_a_stricter_setting_or_lists_it_whatever_was_set_while_it_caught_up`.
