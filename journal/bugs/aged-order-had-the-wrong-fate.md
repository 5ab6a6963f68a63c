# An order older than the archive had the wrong fate

## Found by

An independent test of the changes for 0.4.0. A check of records under faults had seen the second case once.

## How it showed

By its `cloid`, an old order that had just filled was `canceled`. And a cancelled order whose id an earlier one had used was `filled`, with
200.

## Cause

The archive finds a tag only by its placing. The fallback searched only the fills before the archive, and took what it found for the last
word.

## Fix

Recent fills are searched too, and the archive is asked again under the id that a fill names. What only the records tell is answered with
206, since they have no order that never traded.

## Test

`test_answers_outlive_the_archive`.

## Cost

Up to four more pages for a `cloid` that the archive lacks.
