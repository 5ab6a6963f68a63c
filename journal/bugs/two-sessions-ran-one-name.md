# Two FIX sessions both ran one `ClOrdID`

**Found by** a tester of this round's fixes. 0.7.0 has it too.

**How it showed.** A main and a standby engine, under two `SenderCompID`s, sent one immediate order together. Both traded.

**Cause.** Only the gateway checked a name, against its own session's stream, which may lag.

**Fix.** Under rules 8 the engine rejects a named order whose name is among the account's last 2,000. A shard does not know whether an order was accepted, so rejected names count. A gateway that finds in the archive that a name was rejected sends the new order unnamed.

**Cost.** To use a rejected order's name again takes a look-up, which lasts a block.

**Test.** `an_order_that_two_sessions_send_at_once_runs_once` and `a_rejected_orders_name_can_be_used_again`.
