# Requests passed overload control if they were marked as resends, or left behind

**Found by** an independent test of hostile customers. The second way was found by reading.

**How it showed.** One customer marked its flood as resends. None was refused, and everybody else waited behind tens of megabytes.

**Cause.** A resend may have run, so it cannot be refused, and the gateway admitted it without a look at the window. The requests of a connection that had ended also left the window at once, although the leader still had them.

**Fix.** A resend without room waits at the gateway, with its connection's later requests behind it. Ending the connection instead would keep a client with a large backlog out for ever. What a client brings at its logon is exempt, up to the 512 operations by which welcomes are paced. Requests that were left behind count until the leader's lag has passed.

**Cost.** Under overload, a large backlog of resends takes longer.

**Tests.** `resends_beyond_the_window_wait_at_the_gateway_and_all_run_in_order` and `a_client_gets_no_new_window_by_leaving_its_requests_behind`.
