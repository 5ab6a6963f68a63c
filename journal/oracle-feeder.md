# The oracle feeder

## The problem

The first release told operators to write their own price feed. The easy way to write one, sending the last known price
every second, is also the dangerous one: a mark's age counts from when it is set, so a dead source looks fresh for ever.

## Choices

The rejected options were only reasoned about, but for the JSON pointer, which `d5e6dfa` has.

| Question | Rejected | Chosen |
|---|---|---|
| A source goes quiet | Repeat its last price for a while | Send each quote once. A quiet stream gives stale marks, which is safe |
| A quote is held up by an outage | The client's usual 5 s expiry | 2 s, less the quote's own age |
| Several sources | A median within one feeder | One source for each feeder and key. The venue takes the median, so the feeder's host is no single point of trust either |
| Wild prices | Filter them here too | Pass them on. Two guards in a row would add their delays in a real crash |
| Sources' formats | An adapter for each exchange, which rots; jq, in which a mistake can compute a price; a JSON pointer and three field names | JSONPath, which can only select |
| One bad price among 250 | One operation for all | An operation for each, since a rejected one sets nothing |
| A restore | Exit, and let systemd restart it, which breaks a pipe | Log on again |

Prices go through a 64-bit float, to be rounded to a tick. Nothing replicated sees the float, and a price has at most 32 bits of ticks.

## The wrong guess: recognising shapes

We thought that a feeder should work without flags, so it tried four shapes in turn. Every message matches one of them.
A ticker for ETH with its symbol in an unexpected field was "a price without a symbol", and went to the only market,
BTC. The acknowledgement `{"result":null,"id":1}` was a map from symbols to prices, and priced the market `ID` at 1. No
list of exceptions can mend that, so now no shape is recognised at all.

Ten public tickers, polled and streamed from five exchanges, then showed what JSONPath alone lacks. It cannot select a
key (Kraken), reach from a quote to its message (Bybit's time), filter the root (Coinbase's orders look like tickers) or
remember an earlier message (Bitfinex's channels). Hence `key`, `$` beside `@`, `--only` and `--channel`.

## How old is a quote without a time?

When it was read says nothing: a feeder that is paused for a minute reads a minute-old line.

| Option | Why not, or where |
|---|---|
| Require a time | The polled tickers of Binance, Kraken and Bitfinex have none |
| The last time that the async runtime said "not ready" | It says so from a cache, also just after a pause, and a socket's backlog may sit at the sender |
| The last time that `poll(2)` found nothing | Pipes |
| The oldest unanswered ping, as its pong queues behind the backlog | Streams. It also sees a stalled network. For sources that ignore pings, a feeder that was paused opens the stream again |

Opening a silent stream again brought a fault of its own: each new connection starts with a snapshot, so a dead source's last
price would have been sent every few seconds, and could have confirmed its own jump. A first quote must therefore differ from the last.

A request has one expiry, which was its oldest price's. So one quote with a millisecond left could expire 249 fresh ones. Requests
now group prices by the power of two of their remaining life.

## A stuck source without times

Four of the documented recipes have no time to read. A source that was stuck and still answered then kept marks fresh at an old
price for good, and its repeats could confirm a jump. The options below were reasoned; only the last was built.

| Rule for an unchanged price | Fails when |
|---|---|
| Always send it, and alert after five minutes (as released) | The source is stuck |
| Never send it | A market is quiet for 5 s, which most are |
| Send it if the message's text has changed | The envelope has a request id or a server time |
| Send it for 2 s after any change | The source jumps and sticks: those 2 s confirm the jump |
| Send it if another price has changed since this market's last quote, for at most a minute | A source of one quiet asset goes stale, which is the safe side |

The minute is for a pair that an exchange has delisted and still lists at its last price. Lines on standard input are exempt:
their writer is the operator's own program, and repeating a price is how it says that the price holds.
