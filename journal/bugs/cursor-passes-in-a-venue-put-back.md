# A cursor passes in a venue that was put back from copies, or founded again

Open. `tests/known/cursor_passes_in_a_venue_put_back.py` shows it.

## Found by

A trial of the documents' limits.

## How it showed

Every folder was put back from a copy, on rebooted hosts. A reader's cursor was accepted, and it missed the updates that had taken the lost ones' numbers.

## Cause

No replica knows that it has gone back, so no history begins. A cursor is a bare number.

## What was considered

- Beginning a history at every founding would tell two foundings apart, but streams are promised to begin at 1, and the first release's clients need that.
- Beginning one after every loss of power would end every session for an ordinary fault.
- Records of later blocks would give it away, but they lag by 15 s, and may have been put back too.
- A digest in each cursor would do, in every protocol and client.

Starting the copies with `--trust-disk` begins a history, and a new cluster file tells a new venue from the old.
