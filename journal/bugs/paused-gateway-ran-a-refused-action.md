# A gateway that slept through the activation ran what another had refused

**Found by** reading the code. A test on processes then showed it.

**How it showed.** Twenty actions without a token went to a paused gateway. Rules 4 were activated, and the other gateway answered each with `err`, which means no effect. The first then woke and ran all twenty.

**Cause.** Only gateways know whether an action named its account, and each went by the rules that it had last heard of.

**Fix.** Until it has heard of rules 4, a gateway asks the replicas for the present rules before it judges such an action. An action is judged under one reading of the rules.

**Still open.** An action that had passed this check in the milliseconds before its gateway stalled can still run after that `err`. The log cannot tell it from one with a token.
Using up the nonce of every refused action would close that, but would let anyone who copies a wallet's actions from another venue use up its nonces here.
An expiry on every such action, with no `err` until that has passed since the activation, would close it too. But it would expire old bots' orders in any outage before the upgrade. Neither was built.

**Test.** `a_gateway_that_was_paused_across_an_activation_runs_nothing_that_another_has_refused`, and `tests/known/stalled_action_runs_after_its_refusal.py` for what is open.

**Cost.** Before the activation, one query for each action without `vaultAddress`, and two with a token.
