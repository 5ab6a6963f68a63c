# QuickFIX lost all its orders at midnight

**Found by** a test of 0.7.0 from outside.

**How it showed.** With the settings that `kestrel fix` writes, both sessions logged out at 00:00 UTC, and cancel on disconnect took every order.

**Cause.** QuickFIX for C++ takes equal start and end times for a session of one date.

**Fix.** The settings have `NonStopSession`, which QuickFIX 1.16 obeys. In 1.15.1 no setting will do: a weekly range ends on Sunday, and 1.16 refuses any other times beside that setting. So the example gives it a range without a gap, and a store whose creation time is always now. An application on 1.15.1 must copy those lines, since a gateway cannot tell that logout from another.

**Test.** `test_quickfix_stays_logged_on_through_midnight`.
