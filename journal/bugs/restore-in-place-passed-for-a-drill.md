# A restore in place passed for a drill after three voters were replaced

**Found by** an independent test of the rule that a store needs most of its venue's addresses, before release.

**How it showed.** Three voters were replaced in a running venue. A later restore, with no address changed, was refused the stores of the other two.

**Cause.** A replica notes the addresses only at its start, so those two stores still had the founders'.

**Fix.** A folder is also a replica's if it lists that replica's own address, at which no drill can listen beside it. A shared bucket needs no such rule, since each new replica notes its addresses there.

A bucket or a cheaper store that only one replica used was still refused. Either may be shared, so the same rule would let a drill in again. Replicas now note the addresses in all their stores whenever their cluster file changes.

**Left.** Such a store of a replica that was down while half of the others were replaced has only the old addresses, just as the live venue's store has for a drill. The restore refuses it, and says which file to delete.

**Tests.** `a_folder_stays_its_replicas_while_the_others_are_replaced`, `a_replicas_own_bucket_or_cheaper_store_stays_its_venues_while_the_others_are_replaced`.

**Cost.** None.
