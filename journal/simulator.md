# The simulator

## What to simulate

The cheap choice was consensus alone, with a list for a state machine. We built that too, as the
harness of `crates/consensus/tests`; it is good for scripted cases, and all 24 passed when first run.
The whole system costs about 70 ms of one core a seed, and it is where every bug was. None was in Raft
or in the rules of voting. All were where two parts meet.

| Found | How often | Cause |
|---|---|---|
| Calls never settle | 26 of the first 107 seeds | The window ran out before the close committed. See [pieces](block-pieces.md) |
| A client is cut off for good on reconnecting | 6 in about 1,600 | Its new gateway was behind the old one, and called its cursor invalid |
| One replica's history fails for ever | 5 in 20,000 | A bit flipped in a running replica's archive was never repaired |
| A replica never catches up | 1 in 20,000 | It kept asking the one peer whose copy of a boundary was damaged |
| A gateway's feed stops for ever | 1 in the first few thousand of a later run | After a mass restart it waited for all replicas' failures to be old at once, and its retries kept one fresh |
| A client is cut off for good while catching up | 1 in 30,000 | Its next page of history was asked of a replica that was behind its cursor |
| Fills are lost with one disk, and the venue stops | 1 in 100,000 | Three replicas took a peer's changes and skipped its blocks, and that peer was wiped before they had fetched them |
| The simulator ran out of address space | After 20,000 seeds | A dropped machine leaked its journals through a cycle of references |

Most are failures to recover, not wrong answers. They were found only because the end of a run demands
much: not that some replica answers, but that every member gives the same readings and its whole archive.

The loss of fills was the only failure in seeds 0 to 100,000 at f44ab7d. They took 12 minutes in 12
processes, and covered 217 simulated hours, 900,000 faults, 280,000 leaders, 25 million acknowledged
requests and 3.2 million calls. After the fix (37bd7cd), 15,000 more seeds passed, and then seeds
200,000 to 302,000 at 257d6ba. That the worst bug
was also the rarest suggests that more seeds would still find more.

## Where the simulator was wrong

Four of its findings were its own mistakes.

- It compared an account with a stream that was still catching up.
- It gave the model a history without some blocks' times, which expiry depends on.
- It took "three replicas never ran at once" for "no majority". One can sync an entry and die, and
  another restart and sync it: a legal commit.
- It expected every liquidation to finish, though a solvent account with no buyer may stay pending.

## Aiming faults

Two kinds of fault are aimed. Some wait for a boundary, since a trial lasts a few milliseconds in each
second. And one plot stages the amnesia case: commit on three, cut off two of them, harm the third. Even
so, the planted blank voter is caught by only 5% of seeds and the trusted old disk by 2%, against 54% or
more for the other five bugs. The 200 seeds of a normal test run are therefore about the least that will do.

Looking at the disks when a block is first published matters as much. "Acknowledged before the sync"
otherwise shows only if three replicas lose power within one sync.

The subtlest rules of [rejoining](rejoining.md), such as the second roll call, need several rare events
in a row. We have not shown that the simulator reaches them; they rest on argument.
