# A leader that could commit nothing kept the lead

## Found by

An independent test of the log, consensus and disks.

## How it showed

The disks of two followers hung, and the link between the leader and a third was cut. Every order was refused for the 29 s
watched, although the fourth follower reached a majority that could store. With the two dead instead, it took over at once.

## Cause

A follower answers heartbeats without its disk, so the leader heard a majority, and its followers stayed loyal.

## Fix

A leader steps down when nothing has committed for 3 s, some follower has stored more than is committed, and some voter
is not heard. Otherwise no other leader could do better, so a pause of every disk still causes no election. Votes need a sync,
so the next leader has a majority that stores.

Two options lost. If followers fell silent while their disks hang, every pause of a shared volume would cause an election.
A hand-over needs a follower that is fit to execute, and would try the hung ones in turn.

## Test

`a_leader_that_cannot_commit_makes_way_for_one_that_can`, and `a_pause_of_the_disks_causes_no_election_if_no_other_leader_could_do_better`.
`a_leader_whose_majority_answers_but_cannot_store_takes_no_orders` had asserted that the term stays while two are dead and
a third hangs. A leader cannot tell dead from cut off, so it now asserts that all three are level by the same time.

## Cost

While a voter is down, a pause of over 3 s in some of the other disks can end in an election.
