# A gateway that is taken over can speak as any key

**Found by** a review of the manual's caveats.

**How it shows.** Whoever holds a gateway's certificate can propose an action under one operator's key, and approve it under another. Safeguards then protect nothing. It can trade and withdraw as any customer too.

**Cause.** A native client signs only its logon, and the gateway checks that. A request in the log names its key, and has no proof of it.

**Still open.** No fix was built. A true request and a forged one are the same bytes, so no rule of the engine can tell them apart. Clients would have to sign each request, and those of every release do not.
Accepting their requests as well would leave the way open. Having a second gateway approve would only ask for two certificates, and would stop approvals while one of two gateways is down.

**Test.** `known_whoever_forwards_requests_can_be_both_keys_of_a_proposal` shows that the engine asks for no proof. It runs no gateway.
