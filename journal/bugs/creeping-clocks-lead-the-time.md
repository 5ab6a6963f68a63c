# Two clocks that creep ahead take the time along while two voters are down

Open. `tests/known/creeping_clocks_lead_the_time.py` shows it.

## Found by

An independent test of the core under faults.

## How it showed

With two voters down, two of the other three clocks went 300 ms further ahead every half second. The venue's time followed them for 6 s, and the right clock got the alarm `wrong_clock`.

## Cause

With three or four voters heard, the time follows the median as long as each move is within 500 ms. Nothing bounds the sum of the moves.

## What was considered

A replica sees only how clocks move against its own monotonic one. Two that creep ahead look exactly as two right ones do to a replica whose own oscillator is slow. In both cases three of five clocks are right, so
no rule is right in both. The product serves the second, which takes one bad clock and not two (`a_replica_that_drifts_follows_the_other_two`).

- Staying with the reading that has moved least lets one drifting leader set the time.
- Following only at a rate that an oscillator could have would stop this script, but not two clocks that creep more slowly.
- Closing no block once the three differ by over 500 ms would stop the venue for one wrong clock and two crashes.

Once all five are heard, the time steps back.
