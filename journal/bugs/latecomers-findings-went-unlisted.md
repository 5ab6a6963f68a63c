# What a late replica could not book went unlisted

**Found by** an independent test of restores.

**How it showed.** A deposit that only a late replica knew of was named nowhere, and nor was a transfer to a lost account. After two restores nothing was listed at all. `release` showed the list only as it released.

**Cause.** Notes had no deposits, only senders were checked, all before a restore's last known block counted as listed, and `release` refused before it asked the replicas.

**Fix.** Notes keep deposits, and both kinds are listed. While the end is unknown, other histories count as unread. The refusal has the whole list.

**Cost.** A refusal waits for the replicas too. Something that `restore` has listed may be listed again.

**Test.** `a_latecomer_lists_a_transfer_to_a_lost_account_even_after_two_restores` and `a_release_needs_every_replica_to_have_offered_all_that_it_knows`.
