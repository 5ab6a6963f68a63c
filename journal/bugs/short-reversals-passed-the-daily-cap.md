# Reversals that fell short passed the daily cap

**Found by** an independent test of the back office, on real processes.

**How it showed.** Under a daily cap of 1,000, five customers each had 900 in a pending request. One custody key reversed each deposit, which recovered nothing, and voided each request. The closes then collected 4,500, and the key's total was 0.

**Cause.** Two fixes of rules 6 met. One counted only what a reversal recovers at once. The other made the customer owe the rest, which closes collect in no key's name.

**Fix.** The rest remembers which key left it, and takes room under that key's cap for the day, once however often it is tried. The total still equals the key's lines in the custody feed.

Bounding the closes' collection instead would have kept a customer restricted although it had the money.

**Test.** `what_a_reversal_leaves_owed_takes_room_under_its_keys_cap_until_the_day_ends`.

**Cost.** After a reversal that falls short, a key can need approval although its total is under its cap.
