# `kestrel orders` listed dead orders, or never ended

**Found by** an independent test of the native clients.

**How it showed.** An account had 8 orders and replaced one every 5 ms. The command listed up to 1,120, or gave no answer.

**Cause.** `Client::orders` asked for pages until one was empty. Each page is of a later block, and a replaced order has a
higher id, so there was always one more.

**Fix.** A short page ends the list, and each client id keeps only its last row. An account that replaces a whole page
of orders between two pages gets `ClientError::Outrun`. A first try stopped instead after as many rows as the account had
orders, and silently left out live ones.

**Test.** `the_orders_of_an_account_that_keeps_replacing_them_are_listed_once_each`.

**Cost.** None: a short list takes one query less.
