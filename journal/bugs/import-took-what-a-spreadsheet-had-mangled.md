# An import took what a spreadsheet had mangled

**How it showed.** An account was funded under the reference `1.23457E+11`, and a row of totals was listed as the market `Total`. A file in Windows-1252 was refused without a word of its encoding.

**Cause.** Numbers were checked for what spreadsheets do to them, and names were not. Bytes that are not UTF-8 became a replacement character, which failed some later check.

**Fix.** A name is refused if it is a number with an exponent or a spreadsheet's error, and a new market if it is a word for totals. A cell that could not be decoded names the encoding.
Refusing every file that is not UTF-8 would also refuse those whose only odd bytes are customers' names in an ignored column.

**Limit.** A reference that has lost its leading zeros looks like any other.

**Test.** `what_a_spreadsheet_has_added_or_mangled_is_refused_with_its_cause`.
