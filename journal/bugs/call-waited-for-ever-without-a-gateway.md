# A command waited for ever for its call's receipt

**Found by** a test of 0.7.0 from outside.

**How it showed.** `kestrel program call --timeout 2` never ended if every gateway went away after its call was queued. `program deploy` and `kestrel vault` share that wait.

**Cause.** A receipt may take any time, so the command followed a stream, which reconnects without end.

**Fix.** Meanwhile it asks a gateway a small question every 2 s. If none can be reached within `--timeout`, it ends in doubt, and prints the line that settles it.

**Test.** `a_call_whose_receipt_no_gateway_can_bring_ends_in_doubt`.
