# A logged-on thief kept its token from being revoked

Found by a test of 0.7.0 from outside.

**How it showed.** A thief with an owner's logged-on socket posted unsigned cancels with nonces ahead of the time. The owner's revocation and kill were then too low, or found no room.

**Cause.** An unverified action could take any of the wallet's nonces.

**Fix.** A nonce that is over 10 s ahead is always verified. The thief can still spend all nearer ones, so a stop whose nonce is spent runs under that nonce plus a day, as cancels do after a step back.

A test of that fix found that the thief's own unsigned cancels went a day on too, and filled the room there. Now an action is verified before it does.

**Test.** `test_a_thief_who_spends_every_near_nonce_cannot_keep_its_token` and `test_only_a_signed_cancel_passes_a_floor_that_lies_ahead`.

**Cost.** A recent kill, veto or revocation of a token is no longer refused for a used nonce.
