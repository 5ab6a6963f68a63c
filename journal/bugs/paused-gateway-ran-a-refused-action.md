# A gateway that slept through the activation ran what another had refused

**Found by** reading the code. A test on processes then showed it.

**How it showed.** Twenty actions without a token went to a paused gateway. Rules 4 were activated, and the other gateway answered each with `err`, which means no effect. The first then woke and ran all twenty.

**Cause.** Only gateways know whether an action named its account, and each went by the rules that it had last heard of.

**Fix.** Until it has heard of rules 4, a gateway asks the replicas for the present rules before it judges such an action. An action is judged under one reading of the rules.

That left an action that had passed this check just before its gateway stalled. It now gets the expiry `EXPIRES_AT_RULES_4`, which rules 1 to 3 take for a far future and rules 4 for the past.
So the log can tell it, no format changes, and 0.3.0 runs it as before. A request has room for one expiry only. So an action with its own `expiresAfter` keeps that, and its refusal is a 429,
which speaks only of that attempt, until the time has passed.

**Options that lost**, none of them built:

- Using up the nonce of every refused action would let anyone who copies a wallet's actions from another venue use up its nonces here.
- A real expiry on every such action would expire old bots' orders in any outage before the upgrade.
- A leader that refuses such a forward needs a new message each way, and must judge by an activation that may never commit.
- A doubt for every refusal would never end, since nothing bounds a stall.

**Test.** `a_gateway_that_was_paused_across_an_activation_runs_nothing_that_another_has_refused`, `a_request_for_the_earlier_rules_expires_at_the_activation_of_rules_4` and
`an_action_without_a_name_expires_at_the_activation_or_gets_no_err_before_its_own_expiry`.

**Cost.** Before the activation, one query for each action without `vaultAddress`, and two with a token, and 9 bytes of log. Those that are on their way at the activation expire, even with a token,
since the earlier rules ignore it. A bot that sets `expiresAfter` and has no token gets the 429 on any venue, as a gateway does not know when the activation was.
