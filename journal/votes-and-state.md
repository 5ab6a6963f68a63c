# A vote depends on the log alone

## The problem

At d5e6dfa a replica in doubt voted only once it had the log, the state and the archive. State and archive come from
peers, which offer only what two have computed, and computing more takes a leader. Three exceptions cut that circle where we
had seen it. Of 200,000 seeds, 17 still failed, most of them by never recovering. The simulator left out one more deadlock
on purpose. And with a full archive, a rebuilt replica had no vote for an estimated 20 to 40 minutes.

## Options

| Option | Verdict |
|---|---|
| An exception for each seed | Reasoned only. The three seeds that had been read needed three different ones |
| Waive the wait after some seconds without a leader | Reasoned only. It protects nothing, since a cluster that needs the vote then always gets it, and it keeps all the code |
| Vote with the log, and guard trimming, removal and `ready` | Built, in e4e48ba |

Waiting never protected anything by itself: a vote destroys no state. It only made `follower` mean "this disk is a copy again".
That is now said directly, by one predicate, *whole*. It travels in the field that said "has a usable state", so links did not change,
and a leader of the last release promotes no observer too early.

A checkpoint used to wait for blocks that no majority had. With votes that early, a long fetch beside two dead voters would have
stopped trimming for its whole length. Now it is the *count towards trimming* that waits, and only for blocks since the log's start.

## What the seeds really were

We traced them on the old code. For the six marked *, the fix alone, put into the old code, made the same seed pass. The rest were read from
their narration, since the new rule reshuffles every seed.

| Seeds | Cause |
|---|---|
| 1013355, 1080009, 1083182, 7215098, 7276373 | The circle |
| 1019288, 7254311, 7261887 | Removals left no voter with the state, or with blocks 20 and 21 |
| 7283016* | Only an observer had heard of a start that got nowhere. It ignored the leader as an earlier incarnation, and never said so |
| 7248579*, 7287830* | A wrong block lay in a segment with damage. Comparing failed to read it, which counted as "no difference" |
| 7257354* | A replica skipped a request, whose resend then ran. Its state was wrong at one boundary and right at the next, and that confirmed both |
| 1079873*, 7285721* | Two damaged pages in a row, the first in its length, cost the block after them |
| 7213386 | The simulator's own: it remembered a block that an earlier power loss had rightly torn |
| 1072580, 7273020 | The checker guessed an unseen block's time |

Our wrong guess was that the three losses of intact blocks came from installing a checkpoint before the archive was durable. None did. That
race was real all the same, and a script shows it within three seeds.

## One replica with a state

Of two voters, A passes over damage in its log, which then starts at its checkpoint, and next loses that checkpoint. B has the
whole log and no checkpoint, and offers nothing that a second has not computed. Votes play no part.

| Option | Verdict |
|---|---|
| A vouches with the hash in its damaged manifest | Fails when the flip is in the manifest |
| A takes B's word after a wait | One replica is then believed |
| A drops its log and rejoins as lost | With three voters, a follower that A told to skip is in the same spot, and two would be lost |
| Never skip or start a log past a majority's checkpoints | Five logs with one old flip each would need an operator |
| A executes B's log, and is the second witness | Built. It costs 46 lines and one message |

Only the last was built. Random storms take that path about twice in 3,000 seeds, so a script drives it too.

## Folders without an incarnation

The first release had none, and the second gave one only to a start in doubt. Renewing it silently at the upgrade would have
been quicker, but protects only if the other side of a later split has heard of it. So such a folder is unproven, once. The price is
that the upgrade from the first release needs every voter up.

## What the model found

It now asks of every state whether a calm run, in a fixed order, makes all members whole. Most of its first complaints were about the model:
an observer's log counted in a roll call, and failed elections spread no news. Then:

- Without being told, it found seed 7283016 again, in 5 steps.
- A wiped voter knew that a promotion was committed, and so left the election to the others. The only candidate had forgotten that, and
  needed its vote. We could not make the product do this, as answering a new incarnation also stores the commit index. Lost disks now vote
  during a change anyway, which costs no line.
- We had suspected, and it confirmed, that whole stayers are not enough for a removal. One that lags can still be told to skip, to a
  checkpoint that the leaving voter helped to cover. So the stayers must have the log that far, and trimming stands still meanwhile.

## Restores in the simulator

A run may now restore the cluster once, with the product's own copy, tickets and first entry. It restores the best log, so that
every check still applies. Its first 12,000 seeds found one fault: incarnations began again at 1, so a witness of the abandoned history
outranked the folder, and a current disk counted as lost. They now begin at the history's id.

The same search found an older wait. A promotion that could never commit put an observer on the roll, and that observer alone had
kept a leader's unsynced entry. It set the bound, but could not stand. Only a log that makes its holder a voter now raises the bound.
The model finds that in 7 steps, but only with three voters, an observer and an old disk, which we had not tried.

## Copies of a restored folder

A restored folder joins its history with a vote, so a copy of it from before that moment would too. Founders that start
unproven would close this, but then one that is paused or left out would stop the rest. [Spending the ticket](histories.md)
closes it instead. That is tested on real processes, since the simulator keeps no such copy.

## Two more searches

Seeds 9,100,000 to 9,199,999, at `3625be5`, failed once. A flipped bit in the archive's `start` made a replica that was still fetching old blocks
take them for aged out, and its backup passed for whole. A damaged `start` now says that nothing has aged out.

Seeds 9,300,000 to 9,399,999, at `6a4af29`, failed twice.

- In 9395346 a book was read between a restore and the next close. It named the last old block, but had the new history's numbers. Reads now wait for
  that close, as they do after an activation.
- **9396258 is open.** A voter that was away for 132 s fetched a checkpoint of block 1,270, but 20 s later its log was committed only to block 720. Not traced.
