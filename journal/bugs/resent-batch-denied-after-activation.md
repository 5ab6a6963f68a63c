# A batch with a faulty order was denied when resent after the activation

**Found by** an independent test of the connectors.

**How it showed.** Under rules 3, one order of a batch filled and another had a bad size. After the activation the same body got `err`.

**Cause.** [The gateway](activation-denied-an-action-that-ran.md) took the action's mark in the answer as proof that it had run with a name. But a faulty order's stand-in is that same mark.

**Fix.** The proof is an operation beyond the batch's items. An order that an earlier gateway had found faulty also no longer gets the text for a modify.

**Test.** `an_action_without_a_token_keeps_its_answer_across_the_activation`.

**Cost.** None.
