# An import credited 2 for `2.000`

**Found by** an independent test of the back office.

**How it showed.** A German export had `"1.250,50"` and `2.000`. The first was read with a decimal comma, and the second with a point.

**Cause.** Each cell guessed its own mark, and a file with commas was taken to have decimal points.

**Fix.** The file has one mark: that which its unambiguous numbers agree on. Without one, a number with two meanings is refused.

**Cost.** A file whose only fractions have three digits needs `--decimal-mark`.

**Test.** `an_amount_is_credited_as_the_file_means_it_or_not_at_all` and `a_file_has_a_mark_only_if_its_numbers_agree_on_one`.
