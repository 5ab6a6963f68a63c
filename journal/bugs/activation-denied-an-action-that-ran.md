# A resend across the activation was told that its action had not run

**Found by** reading the code. A test then showed it.

**How it showed.** A bot without a token placed an order under rules 3, and sent it again under rules 4. It got `err`, which says that there was no effect.

**Cause.** Rules 4 ask that an action name its account, and the gateway refused one that did not before it looked for an earlier answer.

**Fix.** It asks whether the nonce is spent in the address's best claim. Only then is the action sent, since it cannot run and only finds its first answer. Every other outcome is the
same refusal, so that it shows no customer. Sending every such action as expired lost: a replay from another venue would use up a nonce, and prove a squatter's claim.

**Test.** `an_action_without_a_token_keeps_its_answer_across_the_activation`.

**Cost.** A look-up for each such action. If its nonce is too low and the archive no longer reaches it, the answer is 504, from which whoever holds that body can tell that the wallet is known.
