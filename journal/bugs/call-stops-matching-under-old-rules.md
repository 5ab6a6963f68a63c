# Under rules 1 and 2, one cheap call stops matching

**Found by.** An independent test of the slow lane.

**How it showed.** On a venue that still ran rules 2, a call with an escrow of 0.09 held all orders for 14 to 35 s.

**Cause.** Those rules [price many steps at nothing](../gas-bounds-time.md), and their gas is in every hash.

**Open** until the venue activates. These were worked through, and none was built.

| Option | Why not |
|---|---|
| Refuse all calls until the activation | It is the one whole fix. But an upgrade promises to refuse nothing, and holders could not leave a vault for as long as the operator may want to go back |
| Refuse code with many free steps for each paid one | Code that the earlier release took stays callable. And with no free step, chasing pointers takes 11 ns a gas, or 2.7 s a call |
| Have the leader stop a trial by the clock | The call stays at the head, so one cheap call would stop all programs |
| Compile the free steps away | Gas and the depth at which a stack is full would have to stay exactly the same for any code, or stored logs would replay differently |

**Test.** `tests/known/call_stops_matching_under_old_rules.py` shows it.

**Since 0.7.0** no venue serves under those rules or beside that release, so its script is gone. See [one release back](../one-release-back.md).
