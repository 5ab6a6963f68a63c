# Nonces from the future, and modifies

## Nonces

A key forgot its least recently used session, and refused everything up to it. One nonce from an hour ahead was
forgotten after 128 others, and then 0 of the next 1,872 ordinary nonces ran.

| Option | Locked out by |
|---|---|
| Keep the 128 highest, as Hyperliquid does with 100 (reasoned) | 128 future nonces, which a bot with a wrong clock sends in seconds |
| Refuse future nonces beyond a number (reasoned) | Nothing. But the refusal would not be final, since the same body could run later, and a signer with a fast clock could not cancel |
| A second floor, for a span of forgotten future nonces (reasoned) | That span, when time reaches it: a surprise hours later |
| Forget none before its time, up to 1,024 (built) | 1,024 at once. The signer then goes on working by its own clock |

The floor only ever rises, under both rules, so an activation lets nothing run twice. Native sessions keep
their order of use, because a maker's one long session has the lowest id.

## Modifies

Hyperliquid's modify states the whole order. The gateway read the live one to check that only price and size
differed, and a read waits for the open block to close. So the check moved into the engine, as `Op::Modify`.

A maker moved its ask, and a taker aimed at the old price 20 ms later, with four other clients sending, on `kestrel up`:

| | Old quote filled | Median answer |
|---|---|---|
| Read, then replace | 14 of 40 | 115 ms |
| `Op::Modify` | 0 of 40 | 51 ms |

A cancel and a post-only place in one request would have needed no new operation (reasoned). But the place would run even if
the order had just filled, and the order would lose its `oid`, and its queue place on a reduction.
