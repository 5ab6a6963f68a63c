# FIX's session layer departed from the standard

**Found by** a test of 0.7.0 from outside.

**How it showed.** An order that was sent an hour ago ran. A `ResendRequest` behind a gap was dropped, so a lost fill never came. A `Logon` with `ResetSeqNumFlag` ended its session. A name in ISO 8859-1 in `SenderSubID` stopped a mass cancel. A family's drop copy could resend only 200 reports.

**Cause.** Each case was left out. What was kept for resends was counted in bytes, and a family's cursor is long.

**Fix.** The layer now does as the standard and QuickFIX do. It keeps 500 messages. A message's age leaves out its wait in the gateway, or a client that read a mass status for two minutes would be logged out for its own heartbeats.

Two departures stay. `TrdMatchID` and `MinPriceIncrement` are where FIX 5.0 has them, since today's clients read them there. A report of a fired trigger lacks `ExecRestatementReason`. Sending it was tried, but an engine with 0.7.0's dictionary would reject that report. The dictionary has it now, so that a later release can.

**Test.** `a_message_whose_sending_time_is_far_off_does_not_run`, `a_resend_request_or_a_logout_behind_a_gap_is_served`, `a_logon_within_a_session_numbers_its_messages_from_1_again`, `text_that_nothing_reads_may_be_in_latin_1` and `the_last_500_reports_of_a_whole_family_can_be_sent_again`.
