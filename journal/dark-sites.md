# Leaving a dark site

## The problem

On [separate machines](separate-machines.md#three-sites), some clients of a site that was cut off waited 36 s. The goal is 1 s. A dark site closes no connection and refuses none, so each step
ended only by its timeout:

| Step | Native client | Load generator |
|---|---|---|
| Noticing the silence | 3 to 3.5 s | 4 to 6 s |
| Each try of another dark gateway, in an order that ignored sites | 2 s, or 3.5 s if its kernel still accepted | 4 to 6 s, holding one of its thread's 64 places for dials |

## Options

| Option | Verdict |
|---|---|
| Shorter timeouts | Not built. A far client or a slow host would never get in, and each false alarm would drop a good connection and end its lease |
| Dial every gateway at once | Not built. A crowd would bring eight times the handshakes just when the survivors are busiest |
| Heartbeats from the gateway | Not built. They would add a write for every quiet connection in every block, and writes are most of a gateway's work |
| Staggered dials, other sites first, while the old connection is kept | Chosen. A false alarm costs one dial, so the alarm can be early |

Three details came from thinking through the ways in which a race goes wrong.

- The first gateway to greet may be a near one without a majority. If it ended the other dials, a far one that serves could never win. So they last until a logon succeeds.
- Rounds of tries would wait for their dark members before a live gateway was asked again. So there are no rounds, and each gateway rests by itself after a failure.
- A long upload keeps a ping from getting out, and a move would start it again. So a ping that was given up counts as a slow one, and each move doubles the patience.

The generator has one pulse for each gateway and thread. One for each client would add up to 200,000 pings a second to any stall at peak. A thread also skips a gateway that has left one dial unanswered
for 250 ms. In both it is better informed than separate clients would be. A waiting native client now pings five times a second in a stall, where it pinged twice, and that cost was not measured on a crowd.

## What it gained

Half of the gateways were frozen for 8 s. They named no sites. Each line is one run, and nothing was refused or unanswered in any.

| Machine and load | Build | Longest wait, ms |
|---|---|---|
| Four cores of a busy host; 10,000 makers, 20,000 orders a second | 0.4.0, with its generator | 11,592, which outlasted the freeze |
| | The race, with 64 dials a thread | 4,152 |
| | With 256 | 3,028; 1,710 |
| The same host; 2,000 makers, 8,000 a second | With 64 | 872 |
| A quiet 32-thread EPYC (family 25); `peak`, with eight gateways | With 64 | 3,663, and 2,757 at p99 of the worst second |

The floor for one near client is about 600 ms: 400 to notice, up to a block to log on, and a block for its answer. A small crowd is within the goal. At peak it is missed, since 20,000 clients must each
sign, be verified and read their missed updates from the archives, on a host with three idle threads.

We had guessed that the gateways' pacing of welcomes held a crowd back. With that pace halved and its limit at 3 s, the makers of `mass-reconnect` were back after the same 1.6 s.
That pointed to the generator's 64 places, so it now has 256. That has not been timed at full size. In three alternating runs of a small `mass-reconnect` on a
very busy host, bystanders' p99 was 940 to 1,573 ms with 64, and 1,050 to 1,576 with 256.

With that host overloaded tenfold, load threads read up to 4 s late. One run had waits of 31 s, and another had not ended after 55 s. A likely cause is that dials timed out although
their greetings had come, which a test then showed. Their time now runs only as far as the thread has read.

The change has not run on separate machines. A gateway that goes dark between its greeting and its welcome still costs a native client 3.5 s, since no ping is allowed then.
