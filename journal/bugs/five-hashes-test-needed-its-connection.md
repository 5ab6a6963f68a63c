# A test of five different hashes failed by chance

**Found by** the full CI, on a busy host.

**How it showed.** `with_five_different_hashes_nothing_is_served_until_two_agree` waited a minute for a status, and failed with "no majority of replicas is reachable".

**Cause.** Its client had lost its connection, for a reason that the run did not record. No logon passes while no hash is agreed, which is right, and the test took that refusal for a failure.

**Fix.** The test asks both gateways' metrics whether they have a leader. Taking the refusal as the answer was tried first, but a second reader found that looser. The query must still fail, and the order must still be refused for want of a majority.

**Test.** The same test. It also passed twice with both gateways restarted just before that wait, which forces the refusal.
