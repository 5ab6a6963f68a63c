# The oracle feeder

## The problem

The first release told operators to write their own price feed. The easy way to write one, sending the last known price
every second, is also the dangerous one: a mark's age counts from when it is set, so a dead source looks fresh for ever.

## Choices

None of the rejected options was built.

| Question | Rejected | Chosen |
|---|---|---|
| A source goes quiet | Repeat its last price for a while | Send each quote once. A quiet stream gives stale marks, which is safe |
| A quote is held up by an outage | The client's usual 5 s expiry | 2 s, less the quote's own age if it has a time |
| Several sources | A median within one feeder | One source for each feeder and key. The venue takes the median, so the feeder's host is no single point of trust either |
| Wild prices | Filter them here too | Pass them on. Two guards in a row would add their delays in a real crash |
| Sources' formats | An adapter for each exchange; a query language | A JSON pointer and three field names. Anything else can be piped in as lines |
| One bad price among 250 | One operation for all | An operation for each, since a rejected one sets nothing |

Prices go through a 64-bit float, to be rounded to a tick. Nothing replicated sees the float, and a price has at most 32 bits of ticks.
