# An action that was refused for its early nonce could still run

**Found by** reading.

**How it showed.** A wallet with [1,024 nonces from the future](future-nonces-shut-a-signer-out.md) got 429 for another, which says that the attempt had no effect. The same body runs as soon as there is room.

**Cause.** The venue keeps no note of a request that it turns away for lack of room. A gateway forwards a request again to each new leader, so one attempt can be two copies, and the second can find room.

**Fix.** Such an action gets 504. It is refused only once its nonce is spent, and the gateway then asks once more, in case it was a copy that spent it. Narrowing the window of nonces would end the need for room, but break Hyperliquid's documented day.

**What stays.** A body from a fast clock that a restore knows nothing of [cannot be told from a new one](fast-clock-body-left-no-record.md). That is a limit of any backup that lags.

**Test.** `test_an_action_that_finds_no_room_for_its_nonce_is_in_doubt_and_runs_once`.
