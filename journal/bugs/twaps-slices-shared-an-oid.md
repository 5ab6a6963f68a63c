# All slices of a TWAP shared one `oid`

**Found by** an independent test of the connectors, on processes.

**How it showed.** After five slices had bought 10, ccxt listed one order that had filled 2. JavaScript could not read its number exactly.

**Cause.** An `oid` is the order's client id, and the program used one constant near 2⁶⁴.

**Fix.** The id is made of the boundary's second and the program's number, and lies below 2⁵². That needs no state, so it also differs between jobs and between deployments.

**Test.** `each_slice_has_an_id_of_its_own_that_javascript_can_read`.

**Cost.** None. Deployed TWAPs keep the fault.
