# An import credited 2 for `2.000`

**Found by** an independent test of the back office.

**How it showed.** A German export had `"1.250,50"` and `2.000`. The first was read with a decimal comma, and the second with a point.

**Cause.** Each cell guessed its own mark, and a file with commas was taken to have decimal points.

**Fix.** A number with two meanings is refused unless `--decimal-mark` is given. We first took the mark from the file's other numbers. An independent test of that fix showed that one mistyped `"10,00"` then made `"25,000"` credit 25.

**Cost.** A file with a fraction of three digits, such as `1.234`, needs `--decimal-mark`.

**Test.** `an_amount_is_credited_as_the_file_means_it_or_not_at_all`.
