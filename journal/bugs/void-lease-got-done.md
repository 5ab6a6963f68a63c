# A lease that had no effect got `Done`

**Found by** an independent reading of [the fix for overtaken renewals](resent-renewal-found-no-lease.md). It was never released.

**How it showed.** A client pulled its quotes with a `Disconnect` of its own session, with the highest number. Its later leases all got `Done`, and covered nothing.

**Cause.** A renewal whose number is not above the `Disconnect`'s counts as overtaken by it. It was answered like one that had run.

**Fix.** Such a renewal is rejected as `Expired`. And a session's own `Disconnect` counts as coming after the request before it, whatever number it gives.

**Cost.** None.

**Test.** `a_lease_after_a_disconnect_with_a_high_number_holds_or_is_rejected`.
