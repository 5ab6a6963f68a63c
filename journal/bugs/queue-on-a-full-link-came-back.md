# Gateways kept seconds of queue on a full link

## Found by

The case of congested links, once leaders began to hand over in it.

## How it showed

Behind lossy links, admitted requests waited 2 to 7 s, in waves. And a flood that began within 5 s of a change of leader got that leader's four windows.

## Cause

Once refusals had shortened the queue, the flood counted as over, and the window's floor jumped back. Answers also came in bursts, which passed for the venue's speed.

## Fix

After a flood the floor rises by 5% in each tenth of a second. Behind a queue, speed is taken over a whole second. A flood that keeps a queue ends a new leader's extra room.

## Test

`the_queue_on_a_full_link_does_not_come_back_whenever_it_has_got_short` and `a_flood_that_begins_right_after_a_change_of_leader_does_not_get_its_room`.

## Cost

For up to 5 s after a flood, light traffic rides out shorter stalls than usual.
