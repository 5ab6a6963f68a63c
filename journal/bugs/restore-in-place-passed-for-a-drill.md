# A restore in place passed for a drill after three voters were replaced

**Found by** an independent test of the rule that a store needs most of its venue's addresses, before release.

**How it showed.** Three voters were replaced in a running venue. A later restore, with no address changed, was refused the stores of the other two.

**Cause.** A replica notes the addresses only at its start, so those two stores still had the founders'.

**Fix.** A folder is also a replica's if it lists that replica's own address, at which no drill can listen beside it. A shared bucket needs no such rule, since each new replica notes its addresses there.

**Left.** A bucket or a cheaper store that only one replica uses is still refused. Either may be shared, so the same rule would let a drill in again. Noting the addresses at every change of the cluster file would fix it, and is left to try. `known_a_replicas_own_cheaper_store_passes_for_anothers_once_most_are_replaced` shows it.

**Test.** `a_folder_stays_its_replicas_while_the_others_are_replaced`.

**Cost.** None.
