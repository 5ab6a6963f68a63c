# An import credited 25 for `25,000`

**Found by** an independent test of the back office.

**How it showed.** In a file with commas, an unquoted `25,000` became a deposit of 25 and a fee tier of `000`. `65,000` listed BTC at 65.

**Cause.** Empty cells were dropped before a row's length was looked at.

**Fix.** With commas, a row must have as many cells as the header. A row that also leaves its last cell out has the right count by chance, so a number followed by a group with a leading zero is refused too. `5,250` in such a row is well-formed CSV for two cells, and nothing can tell.

**Cost.** A typed row may no longer leave its last commas out.

**Test.** `an_amount_is_credited_as_the_file_means_it_or_not_at_all` and `what_could_be_misread_is_refused_with_its_cause`.
