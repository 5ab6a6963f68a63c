# Whose an HTTP action is

## The problem

An address was the key of one account, for good, and adding it took no proof. So anybody could lock a wallet out by adding
and revoking it, and `AlreadyInUse` told who was a customer. Clients also sign for Hyperliquid's networks, so a body that was signed for any
other venue ran here. All options but the chosen ones were only reasoned.

## Claims

| Option | Why not, or why |
|---|---|
| Free an address when it is revoked | A squatter need not revoke, and the refusal still shows customers |
| The wallet signs its consent to `key add` | It is the textbook answer. But every script that adds an agent breaks, the owner needs the wallet at hand, and what was squatted stays so |
| Any account may add any address, and the request says which it means | Chosen. `AddKey` then reads no other account, so it can neither harm nor reveal one |

Local callers name no account, and must keep working, so they get the best claim. A first order by "live, then proven" let a rival's
claim catch a bot's orders as soon as its own key was revoked, and ran a resend again in the new account. Proven comes first.

A viewer names another account by address. Taking the best claim of all leaked: a rival claims the address, shows itself to its own
second account, and is refused only if a customer has the better claim. So that look-up sees only accounts that the viewer may see.

## Other venues

| Option | Why not, or why |
|---|---|
| A chain id or source of our own | Both are constants in the clients |
| Refuse the main network's source | ccxt signs for it, and other Kestrel venues would still share the test one |
| `vaultAddress`, which every client can set and which is signed | Built. It is the only way to make an action void elsewhere, but a bot has to be told |
| Require the account's token in the URL | Built. A remote bot has it there already, in order to read. It stops replays into this venue, not out of it |

One of the last two is required from rules 4 on. The price is that a bot which sent its actions to the bare URL must change it.

## Revoked tokens

A gateway that wakes from a freeze gets replies for the newest block while its feed, which tells of revocations, is still
behind. Native keys had the same fault. Asking after the key with every read would double its wait for a close. Instead a private reply waits for the
feed to reach its block, which normally arrives with it.
