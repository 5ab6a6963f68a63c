# A modify that always places broke its bracket

**Found by** an independent test of the HTTP API.

**How it showed.** With `"a": true`, a moved take-profit fired before its entry had filled, and sold an older position. A moved entry lost both exits, and then filled.

**Cause.** Such a modify is a cancel and a place, and the new order's id was in no bracket.

**Fix.** Under rules 6 a wallet's numbered place takes over from the live order that it has just cancelled, on the same side of the same market. The gateway could not do
it: it knows no brackets, and a supersede neither trades nor changes an order's kind. A new operation would have needed a new message for the same effect.

**Test.** `a_wallets_cancel_and_place_keep_an_order_in_its_bracket`, which also shows what rules 5 do.
