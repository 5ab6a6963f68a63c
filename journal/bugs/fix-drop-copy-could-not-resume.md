# A drop copy could not resume

**Found by** a test of 0.7.0 from outside.

**How it showed.** It was logged out after each logon if a new sub-account had revoked its key meanwhile. After the venue's time had been stepped back, its fresh cursors were refused as abandoned.

**Cause.** The replay opened a line for each new sub-account, and any line's refusal ended the session. A fresh cursor had the present time, although an account's last update can be later.

**Fix.** A sub-account that turns the key away is left out, as at a logon. A fresh cursor has the latest time of the updates that it stands for.

**Cost.** A logon without a cursor puts one more query for each account.

**Test.** `a_sub_account_that_has_shut_the_key_out_is_left_out` and `a_fresh_cursor_is_no_earlier_than_the_last_update`.
