# A client of 0.4.0 took a proposal for a rejection

**Found by** a review of the manual's caveats.

**How it showed.** Under safeguards, a large deposit from 0.4.0's command line got `this key may not do that`. It stood as a proposal, and ran once a second key approved it.

**Cause.** Version 4 of the protocol has no event for a proposal, and the nearest one is a rejection.

**Fix.** The gateway first tells the sender that its request is in doubt, which means that it may yet run. Of version 4's two final doubts, the one about newer rules is used. That release's client can turn the other, `TooOld`, into a refusal.

**Cost.** The reason that such a client prints is not exact, and it gets no results for the request's other operations.

**Test.** `an_older_client_is_not_told_that_a_proposal_was_rejected`.
