# Operators' roles and safeguards

**Problem.** In a trial of 0.4.0, one key credited 10¹⁵ with no check, and a new key revoked the founding one alone. The custody system had to hold such a key, online. The records did not say which key had acted.
None of this is on the order path, so the options below were weighed on paper and not timed.

| Question | Turned down | Chosen |
|---|---|---|
| How does a second key approve? | Two signatures on a request: gateways, and not signatures, vouch for requests. `Propose(Op)`: an operation inside an operation can be nested until the decoder's stack ends. Both keys sending the same operation: a retry from a standby would count as approval | The operation itself is answered `Proposed`, and `Approve` names its number. Every command and client proposes without knowing it |
| What happens beyond the daily cap? | A refusal. Two keys can lift the cap anyway, and would then leave it lifted | The amount waits for approval, as a large one does |
| Can caps be on without approval of keys? | A switch for each. One key would add another, and so a fresh cap and an approver | Any safeguard covers keys |
| Who can drop a proposal? | Any key with its role. A stolen key would drop its own revocation for ever | Only its own key, or time. For the same reason the limit on proposals is for each key |
| Who changes operators' keys? | The `cluster` role, which could then give itself every other | Only a key with every role |
| How do records name the key? | A new event after each action. It changes every stream, and says nothing of the past | Each row has always had its request's key, so a new query shows it |
| Who may give controls? | The log alone: a gateway that is taken over can add a key there. The cluster file alone: a role that is taken away would last until every host has a new file | The file must list the key, and the log must not deny it the role |

## Restores

A role is a right that a restore does not give back. It is kept by the key's public half, since numbers differ between histories. Three cases needed more:

- A restore that replaces operators takes them from the cluster file, and would have given every role to a key that had only `cluster`. It would also have missed custody's key there, and revoked it.
- Safeguards that were turned on after the backup stay on, but the second key that was added for them is gone. Nobody could have approved another, so a lone full key may add one.
- A proposal in the backup may have been approved or taken back since. All are dropped, and new ones are numbered by generation, so that an old number approves nothing else.

## What is left

A gateway that is taken over can speak as two operators' keys, and so approve its own proposals. Closing that needs operators' requests to carry signatures that the engine checks.
