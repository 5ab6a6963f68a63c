# A subscription was refused before its name was free

**How it showed.** A client that was refused a subscription, and asked again at once, could get `Already subscribed` although it had nothing. Clients take that answer for a success.
`test_two_spellings_of_a_subscription_are_one` met it once, on a busy machine. Release 0.6.0 has the same rule.

**Cause.** A socket forgot a subscription when its task had ended. That task sent the refusal first, so the client's next message could overtake its end.

**Fix.** The task marks itself as refused before it tells the client, and the socket goes by that mark.

**Test.** `test_a_refused_subscription_can_be_asked_for_again_at_once` failed in four runs of four without the fix.

**Wrong guess.** We first blamed the unsubscription in the same test, whose task also ends later. But that frees its name at once.
