# A held order that is made smaller loses its turn

Open.

**Found by** an independent test of the core, on processes.

**How it shows.** 10 are offered. In one block a trader bids for 10 with an exit behind it, another bids for 6, and the first cuts her bid to 8. She gets 4, and her exit is rejected with `WouldIncrease`.

**Cause.** A replace of a held order is held anew, so that its fills come in the replace's answer.

| Way | Why not |
|---|---|
| Shrink the order where it is | The first answer would have the fills, and the order's end. The replace's answer would then tell of 8 open lots that are gone |
| Give the new order the old one's turn | Turns are joined to their answers in order, while later ones are still matched. This needs turns that wait for a later answer, and was not tried |

**Test.** `known_a_held_order_that_is_made_smaller_loses_its_turn`.
