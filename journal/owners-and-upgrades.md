# Owners, upgrades, wake-ups and lasting grants

## The problem

In a trial of 0.4.0, a vault's deployer could not read its orders. Pulling its quotes took a call, 1.1 to 2.0 s, in which a taker cost it 940. A bug could be fixed only by every depositor leaving,
and a TWAP did nothing without a keeper. Settling had just been made fast by planning, so nothing new was to add a guess to plans or work to an ordinary call.
The options below were weighed on paper. Only the chosen ones were built.

## The owner's operations park the owner

An owner's cancel emits for another account, which by the usual rule would end the engine's stages before it. Anyone could then have made a piece serial by scattering such operations through it.
But a program has no keys, and so no requests in a piece. Its updates keep the order of the log if they are made in the parked stage, so the operation only parks its sender.

The actions are variants of their own, and do not wrap an `Op`. A type that holds itself would let a client nest it until decoding overflows the stack.

## The pause reverts nothing

The operator's reduce-only status rejects every order without that flag, and a rejection reverts a call. A program that requotes on each redemption, or closes with plain immediate orders, would then be locked by its
owner's pause. So the two do not share their rule. The pause sets the flag on immediate orders, skips quotes, and tells the program `CannotFill`. A freeze by maker protection had the same hole, and gets the same reply.

## Upgrades change code only at a seal

| Option | Why not, or why |
|---|---|
| Change the code in the middle of a block | Every plan would need one more guess to confirm, and later calls would run again on the matching thread |
| End the slow block after an upgrade | Cheap copies with an upgrade each second would keep a backlog from draining |
| Announce a hash, and let the owner apply it later | A ripe upgrade could hang over its users for ever |
| **Close the program from the upgrade's entry into the queue until it settles** | It costs that program a second. Both ends are boundaries, so planning is unchanged, and no grant can be queued behind the upgrade |

Code opts in by exporting `migrate`. Otherwise a vault of 0.4.0 with a year's lock-up, deployed today, could be upgraded over its locked depositors' heads.

Wrong guesses:

- A lock-up no longer than the delay seemed enough. With both at a day, whoever deposited just before the announcement has no time at all. Lifting lock-ups at the announcement would give the owner a short visit: deposit, announce,
  redeem, call off. So they are lifted at half the delay, and no deposit is taken meanwhile. An owner can still halve its own lock-up in that way, in public.
- Counting upgrades in each lasting grant seemed to end it with the old code. The count rises at the seal, so `migrate` could still spend the grant. A test found that before release.
- A hand-over was rejected while the upgrade's call was in the queue. A restore uses the same operation to take a program from a former owner, and so could fail. It now cancels that call.

The lender could have trusted new code once the delay was over. A supplier who was away would then lose the whole pool to a made-up pledge, so a pool never lends on new code.
Its sound loans fall due at half the delay with no reward at first, or an owner could earn 2% on every loan by announcing and calling off.

## Wake-ups have a share, not a price

A wake-up is paid for long before it runs, so a price that rises with the queue cannot work. They have a fixed share of the queue instead, which counts those that have slipped. Gas limits cost nothing unless used, so one deployer
could fill that share for free. Deployers therefore take turns. Many accounts together can still delay others' wake-ups: at the largest limits, twenty go each second.

Lasting grants have host calls of their own. Had `Take` fallen back on them, old code that takes from any account that it is told of would have become a way to rob.

## An owner's reads

A wrapper query that replicas check would have touched the archive, the records and every stream. The gateway instead looks the owner up once for each connection, as it does a key, and ends the connection when the owner's own stream tells of a hand-over.

## Cost

`alone scenarios/hot-programs.toml --seconds 7`, CPU time of settling, on a host with a load of over 120. Old is the commit before owners. New adds them, with the new vault and lender.

| Runs | Old, ms | New, ms | Change in the sum |
|---|---|---|---|
| Side by side, on any cores | 588, 624, 611, 552, 596, 610, 631, 594 | 586, 657, 628, 681, 542, 607, 708, 660 | +5.5%, with pairs from −9% to +23% |
| Each pair pinned to one core, with one planner | 840, 573, 659, 539, 532, 541, 613, 597 | 857, 583, 682, 531, 527, 547, 603, 589 | +0.5%, with pairs from −2% to +4% |

In the pinned runs the orders' time, whose code did not change, differed by +1.1%. Both builds interpreted 582 of 40,480 loans. The template's deposit went from 61,491 gas, as the guide had it, to 63,745.
